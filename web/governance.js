// The proposals that the banks have posted, for a bank's approvers to read and sign.
import { call, get, keepFresh } from "./api.js";
import { ask } from "./dialog.js";
import { button, card, h, hint, live, problemBox, table } from "./dom.js";
import { count, sentence, when } from "./format.js";

const keyColumns = [
  { title: "Member", cell: (member) => member.name },
  { title: "Fingerprint of its keys", cell: (member) => member.fingerprint },
];

function proposalCard(open, signButton) {
  const signers = open.signed.join(", ") || "nobody yet";
  return card(
    open.description,
    h("p", {}, `Posted by ${open.posted_by}. It expires on ${when(open.expires)}.`),
    open.newcomers && [
      table(keyColumns, open.newcomers),
      hint("Before you sign, have each member read you its fingerprint, by telephone or in person."),
    ],
    open.own_share && h("p", {}, `This bank takes up ${open.own_share}.`),
    h("p", {}, `Signed by ${signers}. It needs ${count(open.needed, "signature")}.`),
    open.problem ? h("p", { class: "problem" }, sentence(open.problem)) : signButton,
  );
}

function maySign({ roles, party }) {
  return roles.includes("approve") && party?.role === "bank" && !party.locked && !party.retired;
}

// How many proposals this clerk could sign, and the bank has not.
export async function signaturesDue(session) {
  if (!maySign(session)) return 0;
  const { proposals } = await get("/v1/governance/agenda");
  return proposals.filter((open) => !open.problem && !open.signed.includes(session.party.name))
    .length;
}

export function governanceScreen(session, signal) {
  const problem = problemBox();
  const signButton = (open) => {
    // A majority's proposal is still open only if the wallet that was to enact it stopped.
    const isCarried = open.signed.length >= open.needed;
    if (!maySign(session) || (open.signed.includes(session.party.name) && !isCarried)) return null;
    const label = isCarried ? "Enact" : "Sign";
    const sign = async () => {
      await problem.attempt(() => call("POST", `/v1/governance/agenda/${open.hash}/signature`));
      refresh();
    };
    return button(label, () =>
      ask(`${open.description}?`, label, sign, hint("A signature cannot be taken back.")),
    );
  };
  const list = live(
    (proposals) =>
      proposals.length > 0
        ? proposals.map((open) => proposalCard(open, signButton(open)))
        : h("p", { class: "empty" }, "No proposal is open."),
    { id: "agenda" },
  );
  const refresh = keepFresh(signal, async () =>
    list.update((await get("/v1/governance/agenda")).proposals),
  );
  return [problem.element, list.element];
}
