// The proposals that the banks have posted, for a bank's approvers to read and sign, what became of
// the earlier ones, and who is barred.
import { call, get, keepFresh } from "./api.js";
import { ask } from "./dialog.js";
import { button, card, h, hint, live, problemBox, table } from "./dom.js";
import { capitalise, count, sentence, when } from "./format.js";

const keyColumns = [
  { title: "Member", cell: (member) => member.name },
  { title: "Fingerprint of its keys", cell: (member) => member.fingerprint },
];

const causes = {
  voided: "Another act changed the same thing first",
  lapsed: "The bank that posted it was locked, retired or given a new key",
};

function proposalCard(open, signButton) {
  const signers = open.signed.join(", ") || "nobody yet";
  return card(
    open.description,
    h("p", {}, `Posted by ${open.posted_by}. It expires on ${when(open.expires)}.`),
    open.newcomers && [
      table(keyColumns, open.newcomers),
      hint("Before you sign, have each member read you its fingerprint, by telephone or in person."),
    ],
    open.effect && h("p", {}, open.effect),
    open.own_share && h("p", {}, `This bank takes up ${open.own_share}.`),
    h("p", {}, `Signed by ${signers}. It needs ${count(open.needed, "signature")}.`),
    open.problem ? h("p", { class: "problem" }, sentence(open.problem)) : signButton,
  );
}

function mayPost({ party }) {
  return party?.role === "bank" && !party.locked && !party.retired;
}

function maySign(session) {
  return session.roles.includes("approve") && mayPost(session);
}

function drawBarred(governance) {
  const lines = ["suspended", "locked", "retired"]
    .filter((state) => governance[state].length > 0)
    .map((state) => h("p", {}, `${capitalise(state)}: ${governance[state].join(", ")}`));
  return [
    governance.frozen && h("p", { class: "notice" }, "The pool is frozen."),
    lines.length > 0 ? lines : h("p", { class: "empty" }, "Nobody is suspended or locked."),
  ];
}

function closedColumns(againButton) {
  const outcome = ({ fate }) => [
    h("span", { class: `badge ${fate === "enacted" ? "committed" : "refused"}` }, capitalise(fate)),
    h("span", { class: "detail" }, causes[fate]),
  ];
  return [
    { title: "Time", cell: (closed) => when(closed.time) },
    { title: "Proposal", class: "words", cell: (closed) => closed.description },
    { title: "Outcome", cell: outcome },
    { title: "Action", class: "actions", cell: againButton },
  ];
}

// Two banks may post one measure at the same moment. Each bank's page offers only the copy with the
// most signatures, or else the lowest hash, so that the signatures are not split between them.
function withoutTwins(proposals) {
  const gist = ({ description, newcomers, effect }) => JSON.stringify([description, newcomers, effect]);
  const beats = (one, other) => (one.signed.length - other.signed.length || other.hash.localeCompare(one.hash)) > 0;
  const hasBetterTwin = (open) =>
    proposals.some((other) => !other.problem && gist(other) === gist(open) && beats(other, open));
  return proposals.filter((open) => !hasBetterTwin(open));
}

// The act that voided an admission may have admitted some of its firms, and others may be up
// for the vote again.
async function dropMembersFrom(closed, open) {
  const admissions = closed.filter(({ mayGoAgain, proposal }) => mayGoAgain && proposal.action === "admit");
  if (admissions.length === 0) return;
  const { members } = await get("/v1/members");
  const names = new Set([...members, ...open.flatMap(({ newcomers = [] }) => newcomers)].map(({ name }) => name));
  for (const one of admissions) {
    const rest = one.proposal.members.filter(({ name }) => !names.has(name));
    one.mayGoAgain = rest.length > 0;
    if (rest.length < one.proposal.members.length) one.left = `Admit ${rest.map(({ name }) => name).join(", ")}`;
    one.proposal.members = rest;
  }
}

// How many proposals this clerk could sign, and the bank has not.
export async function signaturesDue(session) {
  if (!maySign(session)) return 0;
  const { proposals } = await get("/v1/governance/agenda");
  return withoutTwins(proposals).filter((open) => !open.problem && !open.signed.includes(session.party.name))
    .length;
}

export function governanceScreen(session, signal) {
  const problems = h("div");
  const underWay = new Set(); // Descriptions. A post takes a proof, and waits for the one before.
  // Each has a box of its own, so that one's success cannot clear another's failure.
  const attempt = async (description, action) => {
    const problem = problemBox();
    problems.append(problem.element);
    underWay.add(description);
    refresh();
    await problem.attempt(() =>
      action().catch((error) => {
        throw new Error(`${description}: ${error.message}`);
      }),
    );
    underWay.delete(description);
    refresh();
  };
  const offer = (label, { description }, warning, action) =>
    underWay.has(description)
      ? h("span", { role: "status" }, "Sending…")
      : button(
          label,
          () => ask(`${description}?`, label, () => attempt(description, action), hint(warning)),
          { "aria-label": `${label}: ${description}` },
        );
  const signButton = (open) => {
    // A majority's proposal is still open only if the wallet that was to enact it stopped.
    const isCarried = open.signed.length >= open.needed;
    if (!maySign(session) || (open.signed.includes(session.party.name) && !isCarried)) return null;
    return offer(isCarried ? "Enact" : "Sign", open, "A signature cannot be taken back.", () =>
      call("POST", `/v1/governance/agenda/${open.hash}/signature`),
    );
  };
  // A raise needs new openings, which go as files.
  const againButton = (closed) =>
    closed.mayGoAgain &&
    closed.proposal.action !== "raise" &&
    session.roles.includes("enter") &&
    mayPost(session) &&
    offer("Propose again", { description: closed.left ?? closed.description }, "The banks must sign it afresh.", async () => {
      const measure = { ...closed.proposal, expires: undefined };
      const { proposal } = await call("POST", "/v1/governance/proposals", measure);
      await call("POST", "/v1/governance/agenda", { proposal });
    });
  const list = live(
    ({ open, later }) => [
      ...later.map((bank) =>
        h("p", {}, `${bank} has a post that only a later release can read.`),
      ),
      ...(open.length > 0
        ? open.map((one) => proposalCard(one, signButton(one)))
        : [h("p", { class: "empty" }, "No proposal is open.")]),
    ],
    { id: "agenda" },
  );
  const earlier = live(({ closed }) => table(closedColumns(againButton), closed, "None yet."), {
    id: "closed",
  });
  const barred = live(drawBarred, { id: "barred" });
  const refresh = keepFresh(signal, async () => {
    const [agenda, { proposals: closed }, governance] = await Promise.all(
      ["/agenda", "/closed", ""].map((path) => get(`/v1/governance${path}`)),
    );
    const { proposals: open, later_posts_by: later = [] } = agenda;
    for (const [index, one] of closed.entries()) {
      const isSame = ({ description }) => description === one.description;
      one.mayGoAgain = one.proposal && ![...open, ...closed.slice(0, index)].some(isSame);
    }
    await dropMembersFrom(closed, open);
    list.update({ open: withoutTwins(open), later, underWay: [...underWay] });
    earlier.update({ closed, underWay: [...underWay] });
    barred.update(governance);
  });
  return [problems, list.element, card("Members", barred.element), card("Closed", earlier.element)];
}
