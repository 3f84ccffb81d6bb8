// The bank's own account at its payment hub, and its borrowers' accounts.
import { call, get, keepFresh, sendDecision } from "./api.js";
import { ask } from "./dialog.js";
import { button, card, field, form, h, hint, input, live, problemBox, submitButton, table, valuesIn } from "./dom.js";

const mostShown = 50;
const accountFields = {
  holder: "Holder",
  iban: "IBAN",
  number: "Or account number",
  bic: "BIC",
  routing: "ABA routing number",
  town: "Town",
  country: "Country, such as DE",
};

const idOf = ({ iban, number }) => iban ?? number;
const plain = (id) => id.replace(/\s/g, "").toUpperCase();

function accountLines(accounts) {
  const words = (one) => [idOf(one), one.bic, one.routing, one.holder, one.town, one.country];
  const lines = accounts.map((one) => h("div", {}, words(one).filter(Boolean).join(", ")));
  return lines.length > 0 ? lines : "None";
}

// `save(accountsAfter, values)` gets a function that turns the present accounts into the new ones.
function accountForm(id, label, save, ...first) {
  const fields = Object.entries(accountFields).map(([name, title]) => field(title, input(name)));
  const further = h("input", { type: "checkbox" });
  const submit = async (_, element) => {
    const { member, ...account } = valuesIn(element);
    const isAnother = (one) => idOf(one) !== plain(idOf(account) ?? "");
    await save((present) => (further.checked ? [...present.filter(isAnother), account] : [account]), member);
    element.reset();
  };
  const choice = h("fieldset", { class: "checks" }, h("label", {}, further, "Add it after the present accounts"));
  return form({ id, class: "fields" }, submit, first, fields, choice, submitButton(label));
}

export function hubCard({ roles }, signal) {
  const problem = problemBox();
  const mayChange = roles.includes("administer");
  const switchOff = () => problem.attempt(() => call("DELETE", "/v1/hub")).then(refresh);
  const question = "Have clerks wire what they accept from now on?";
  const shown = live(
    ({ on, accounts }) =>
      on
        ? [
            h("p", {}, "The hub wires each acceptance, from the first of these. No clerk does."),
            accountLines(accounts),
            mayChange && button("Stop using the hub", () => ask(question, "Stop", switchOff)),
          ]
        : h("p", {}, "The hub is off, so clerks wire what they accept."),
    { id: "hub", class: "stack" },
  );
  const refresh = keepFresh(signal, async () => shown.update(await get("/v1/hub")));
  const save = async (accountsAfter) => {
    await call("PUT", "/v1/hub", { accounts: accountsAfter((await get("/v1/hub")).accounts) });
    refresh();
  };
  return card(
    "Payment hub",
    shown.element,
    problem.element,
    mayChange && accountForm("hub-account", "Have the hub wire from this account", save),
  );
}

// Two people check an account only if the second types it from a source of their own.
function askToApprove({ member, proposal }, approve) {
  const isRestored = proposal.by === "(restore)";
  const typed = proposal.accounts.map(() => input("id"));
  const agree = () => {
    const differs = (box, at) => plain(box.value) !== idOf(proposal.accounts[at]);
    if (!isRestored && typed.some(differs)) throw new Error("That differs from what was proposed.");
    approve();
  };
  ask(
    `Approve these accounts of ${member}?`,
    "Approve",
    agree,
    accountLines(proposal.accounts),
    isRestored
      ? hint("The wallet was restored. Check that these have not been changed since its backup.")
      : typed.map((box) => field("The IBAN or number, from your own source", box)),
  );
}

export function accountsCard({ name, roles }, signal) {
  const problem = problemBox();
  const change = (verb, member, accounts) =>
    sendDecision(`/v1/accounts/${verb}`, { changes: [{ member, accounts }] });
  const attempt = (verb, member, accounts) => () =>
    problem.attempt(() => change(verb, member, accounts)).then(refresh);
  const actions = (borrower) => {
    const { member, proposal } = borrower;
    if (!proposal) return roles.includes("enter") && button("Propose to remove", attempt("propose", member, []));
    const approve = () => askToApprove(borrower, attempt("approve", member, proposal.accounts));
    return (
      roles.includes("approve") && [
        proposal.by !== name && button("Approve", approve),
        button("Reject", attempt("reject", member, proposal.accounts)),
      ]
    );
  };
  const columns = [
    { title: "Borrower", class: "words", cell: ({ member }) => member },
    { title: "Accounts", class: "words", cell: ({ accounts }) => accountLines(accounts) },
    {
      title: "Awaits approval",
      class: "words",
      cell: ({ proposal }) => proposal && [accountLines(proposal.accounts), `From ${proposal.by}`],
    },
    { title: "Decision", class: "actions", cell: actions },
  ];
  const list = live(
    (borrowers) => [
      table(columns, borrowers.slice(0, mostShown), "None."),
      borrowers.length > mostShown && hint("There are more: search for them."),
    ],
    { id: "accounts" },
  );
  const search = input("search", { type: "search", oninput: () => refresh() });
  const read = async () => {
    const { borrowers } = await get("/v1/accounts");
    const found = borrowers.filter(({ member }) => member.toLowerCase().includes(search.value.trim().toLowerCase()));
    list.update(found.sort((one, other) => Number(!one.proposal) - Number(!other.proposal)));
  };
  const refresh = keepFresh(signal, read, 5000);
  const propose = async (accountsAfter, member) => {
    if (!member) throw new Error("Name the borrower.");
    const [present] = (await get("/v1/accounts", { member })).borrowers;
    await change("propose", member, accountsAfter(present?.accounts ?? []));
    refresh();
  };
  return card(
    "Borrowers' accounts",
    hint("Wires go to a borrower's first account, and its paybacks may come from any. Each change needs two clerks."),
    h("div", { class: "fields" }, field("Search", search)),
    list.element,
    problem.element,
    roles.includes("enter") && accountForm("propose", "Propose", propose, field("Borrower", input("member"))),
  );
}
