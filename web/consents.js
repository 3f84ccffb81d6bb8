// Administrators' changes that wait for an approver.
import { call, get, keepFresh } from "./api.js";
import { button, card, h, hint, live, problemBox, table } from "./dom.js";

export function consentsCard(session, signal) {
  const problem = problemBox();
  const consent = (asked) => async () => {
    if (!confirm(`Let ${asked.administrator} ${asked.change}?`)) return;
    await problem.attempt(() => call("POST", "/v1/consents", asked));
    refresh();
  };
  const columns = [
    { title: "Administrator", cell: (asked) => asked.administrator },
    { title: "Asks to", cell: (asked) => asked.change },
    { title: "Decision", class: "actions", cell: (asked) => button("Consent", consent(asked)) },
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
  const refresh = keepFresh(signal, async () => {
    const { changes } = await get("/v1/consents");
    list.update(changes.filter((asked) => asked.administrator !== session.name));
  });
  return h("div", {}, list.element, problem.element);
}
