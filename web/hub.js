// A bank's wire orders, the files that go to its payment hub, and the entries that come back.
import { call, get, saveAs, sendDecision } from "./api.js";
import { ask } from "./dialog.js";
import { button, card, field, form, h, hint, input, problemBox, select, show, submitButton, table, valuesIn } from "./dom.js";
import { capitalise, count, money, requireAmount, when } from "./format.js";
import { accountsCard, hubCard } from "./hub_accounts.js";
import { pagedList } from "./pages.js";

// What needs a person.
export async function wiresDue() {
  if ((await get("/v1/hub")).accounts.length === 0) return 0;
  const { counts, orders: ready } = await get("/v1/wires", { status: "ready" });
  const heldBack = ready.filter(({ attention }) => attention).length;
  return counts.unknown + counts.rejected + heldBack + (await get("/v1/bank-entries", { limit: 1 })).counts.waiting;
}

// The first of the statuses is shown at first, and an empty one stands for all.
function listByStatus(signal, id, path, statuses, draw) {
  const choices = statuses.map((status) => [status, capitalise(status || "all")]);
  const status = select("status", choices, { onchange: () => list.showNewest() });
  const tally = (counts) =>
    Object.entries(counts)
      .filter(([, number]) => number > 0)
      .map(([name, number]) => `${count(number)} ${name}`);
  const list = pagedList(
    signal,
    id,
    (before) => get(path, { status: status.value, before }),
    (page) => [hint(tally(page.counts).join(", ")), draw(page)],
  );
  return { ...list, element: [h("div", { class: "fields" }, field("Status", status)), list.element] };
}

const findings = [
  { as: "wired", label: "It was wired", from: ["sent", "unknown", "rejected"], effect: "It will never go to the hub again." },
  { as: "not_wired", label: "It was not wired", from: ["sent", "unknown", "confirmed"], effect: "It can then be sent again, or its acceptance undone." },
  { as: "send", label: "Send", from: ["unknown", "rejected"], effect: "Ask the hub and the clerks first that it has not gone. An approver must consent, and you then do this again." },
];

function ordersCard({ roles }, signal) {
  const problem = problemBox();
  const resolve = ({ id, revision }, as) =>
    problem
      .attempt(() => sendDecision("/v1/wires/resolve", { as, orders: [{ id, revision }] }))
      .then(list.showNewest);
  const actions = (order) =>
    findings
      .filter(({ from }) => from.includes(order.status))
      .map(({ as, label, effect }) => {
        const question = `${money(order.amount)} to ${order.member}, for ${order.ref}`;
        return button(label, () => ask(question, label, () => resolve(order, as), hint(effect)));
      });
  const standing = ({ status, message, attention }) => [
    h("strong", {}, capitalise(status)),
    message && h("div", {}, message),
    attention && h("div", { class: "notice" }, attention.message),
  ];
  const columns = [
    { title: "Order", class: "words", cell: ({ id, payment }) => [id, h("div", {}, payment)] },
    { title: "Invoice", class: "words", cell: ({ ref }) => ref },
    { title: "To", class: "words", cell: ({ member }) => member },
    { title: "Amount", class: "number", cell: ({ amount }) => money(amount) },
    { title: "Status", class: "words", cell: standing },
    roles.includes("administer") && { title: "Finding", class: "actions", cell: actions },
  ].filter(Boolean);
  const statuses = ["", "unknown", "rejected", "ready", "sent", "confirmed", "cancelled"];
  const list = listByStatus(signal, "orders", "/v1/wires", statuses, (page) => table(columns, page.orders, "None."));
  return card("Wire orders", list.element, problem.element);
}

function filesCard({ name }, signal) {
  const problem = problemBox();
  const result = h("p", { class: "done", role: "status" });
  const take = async (which) => {
    show(result);
    const file = await sendDecision("/v1/wire-files", which).finally(list.showNewest);
    if (file.xml) saveAs(new Blob([file.xml], { type: "application/xml" }), `${file.message_id}.xml`);
    show(result, `${file.ref} has ${count(file.count, "order")}, for ${money(file.total)} in all.`);
  };
  const again = ({ ref, taken_by: clerk, status }) => {
    const warning = hint("It is the same file. Give it to the hub only if the hub has not had it.");
    const save = () => ask(`Save ${ref} again?`, "Save", () => problem.attempt(() => take({ ref })), warning);
    return status === "withheld" ? "Withheld" : clerk === name && button("Save again", save);
  };
  const columns = [
    { title: "File", class: "words", cell: ({ ref }) => ref },
    { title: "Taken", class: "words", cell: (file) => `${when(file.taken_at)} by ${file.taken_by}` },
    { title: "Orders", class: "number", cell: (file) => count(file.count) },
    { title: "Total", class: "number", cell: ({ total }) => money(total) },
    { title: "Copy", class: "actions", cell: again },
  ];
  const read = (before) => get("/v1/wire-files", { before, limit: 5 });
  const list = pagedList(signal, "wire-files", read, (page) => table(columns, page.files, "None has been taken."));
  const readFile = async ({ file }, element) => {
    show(result);
    if (!file.name) throw new Error("Choose a file.");
    const { kind, message_id: _, items, awaiting_approval: held = 0, ...all } = await call("POST", "/v1/bank-files", file);
    const counts = { ...all, booked: all.booked - held, "awaiting approval": held };
    const words = Object.entries(counts).filter(([, number]) => number > 0);
    show(result, [`${kind}: ${count(items, "item")}`, ...words.map(([what, number]) => `${count(number)} ${what}`)].join(", "));
    element.reset();
  };
  return card(
    "Files",
    form(
      { id: "take", class: "fields" },
      ({ ref }, element) => take({ ref, must_be_new: true }).then(() => element.reset()),
      field("A new name for the file, such as the date and the time", input("ref")),
      submitButton("Take the orders that are ready"),
    ),
    form(
      { id: "bank-file", class: "fields" },
      readFile,
      field("A camt.053, camt.054 or pain.002 file", input("file", { type: "file" })),
      submitButton("Read the file"),
    ),
    result,
    list.element,
    problem.element,
  );
}

function entryWords({ movement, rejection }) {
  if (rejection) {
    const { ids, reasons, remark } = rejection;
    return ["Rejection", ids.end_to_end ?? ids.message, ...reasons, remark];
  }
  const { party, party_account: account, invoices, remittance, ids, remark } = movement;
  return [party, account, ...invoices.flatMap(({ names }) => names), ...remittance, ids.end_to_end, remark];
}

function askToBook(entry, book) {
  const fields = h(
    "div",
    { class: "fields" },
    field("Borrower", input("member", { value: entry.member ?? "" })),
    field("Invoice", input("invoice")),
    field("Amount", input("amount", { inputmode: "decimal", value: entry.unbooked })),
  );
  const agree = () => {
    const { member, invoice, amount = "" } = valuesIn(fields);
    if (!member) throw new Error("Name the borrower.");
    book({ member, amount: requireAmount(amount), details: { invoice } });
  };
  const rule = hint("With no invoice, it pays the borrower's loans in turn. What the loans do not take is held as the line's credit.");
  ask(`Book ${money(entry.unbooked)} as a payback`, "Book", agree, rule, fields);
}

function entriesCard({ roles }, signal) {
  const problem = problemBox();
  const send = (path, body) => problem.attempt(() => sendDecision(path, body)).then(list.showNewest);
  const actions = (entry) => {
    const { id, status, movement, paybacks, unbooked = "0.00" } = entry;
    const book = (part) => send(`/v1/bank-entries/${id}/book`, { parts: [part], after_paybacks: paybacks.length });
    const dismiss = () => send("/v1/bank-entries/dismiss", { ids: [id] });
    return [
      unbooked !== "0.00" && movement.booked && !["dismissed", "matched"].includes(status) && button("Book", () => askToBook(entry, book)),
      status === "waiting" && button("Dismiss", () => ask("Book nothing more for this entry?", "Dismiss", dismiss)),
    ];
  };
  const standing = ({ status, reason, paybacks }) => [
    h("strong", {}, capitalise(status)),
    reason && h("div", {}, reason.message),
    paybacks.map((one) => h("div", {}, `${one.ref}: ${capitalise(one.undone ? "reversed" : one.status)}. ${one.reason?.message ?? ""}`)),
  ];
  const sum = ({ movement: one }) => one && `${one.direction === "debit" ? "−" : ""}${one.amount} ${one.currency}`;
  const columns = [
    { title: "Value date", class: "number", cell: ({ movement }) => movement?.value_date },
    { title: "Amount", class: "number", cell: sum },
    { title: "It says", class: "words", cell: (entry) => entryWords(entry).filter(Boolean).join(" · ") },
    { title: "Status", class: "words", cell: standing },
    roles.includes("enter") && { title: "Decision", class: "actions", cell: actions },
  ].filter(Boolean);
  const statuses = ["waiting", "booking", "booked", "matched", "dismissed", ""];
  const list = listByStatus(signal, "bank-entries", "/v1/bank-entries", statuses, (page) => table(columns, page.entries, "None."));
  return card("Entries of the bank's statements", list.element, problem.element);
}

export function wiresScreen(session, signal) {
  return [
    ordersCard(session, signal),
    entriesCard(session, signal),
    session.roles.includes("settle") && filesCard(session, signal),
    accountsCard(session, signal),
    hubCard(session, signal),
  ];
}
