// Administrators' changes that wait for an approver.
import { call, get, keepFresh } from "./api.js";
import { ask } from "./dialog.js";
import { button, card, h, hint, live, problemBox, table } from "./dom.js";

// Those that this clerk may decide on.
export async function changesFor(session) {
  if (!session.roles.includes("approve")) return [];
  const { changes } = await get("/v1/consents");
  return changes.filter((asked) => asked.administrator !== session.name);
}

// A change that lists several things, such as wire orders, has a line for each.
function changeLines({ change }) {
  return change.split("; ").map((part) => h("div", {}, part));
}

export function consentsCard(session, signal) {
  const problem = problemBox();
  const send = async (path, asked) => {
    await problem.attempt(() => call("POST", path, asked));
    refresh();
  };
  const actions = (asked) => {
    const [first, ...others] = asked.change.split("; ");
    const question = `Let ${asked.administrator} ${others.length > 0 ? "make this change" : first}?`;
    const lines = () => others.length > 0 && changeLines(asked);
    return [
      button("Consent", () => ask(question, "Consent", () => send("/v1/consents", asked), lines())),
      button("Decline", () => send("/v1/consents/decline", asked)),
    ];
  };
  const columns = [
    { title: "Administrator", cell: (asked) => asked.administrator },
    { title: "Asks to", cell: changeLines },
    { title: "Decision", class: "actions", cell: actions },
  ];
  const list = live(
    (changes) =>
      changes.length > 0 &&
      card(
        "Changes to access",
        table(columns, changes),
        hint("Without consent a change is not made, and the question lapses after a day."),
      ),
    { id: "consents" },
  );
  const refresh = keepFresh(signal, async () => list.update(await changesFor(session)));
  return [list.element, problem.element];
}
