// A party's lines: those that a bank lends, and those that the party has at banks.
import { download, get, keepFresh, withQuery } from "./api.js";
import { describe, figures, hasAmount, moneyColumn, tile } from "./columns.js";
import { ask } from "./dialog.js";
import {
  button,
  card,
  dayField,
  field,
  h,
  hint,
  input,
  live,
  problemBox,
  select,
  table,
  valuesIn,
} from "./dom.js";
import { enteredBy } from "./entered.js";
import { filterForm, reportReader } from "./filters.js";
import { capitalise, count, money, periodOf, requireAmount } from "./format.js";
import { askForTerms } from "./loan_dialogs.js";
import { drawReach } from "./overview.js";
import { askForRepricing, askToApplyCredit, askToWireBack } from "./servicing_dialogs.js";

const pageSize = 50;
const lentAmounts = [
  "limit",
  "paid_out",
  "awaiting",
  "cut",
  "available",
  "written_off",
  "exposure",
];
const borrowedAmounts = lentAmounts.slice(0, 5);
const actions = {
  terms: { label: "Terms", ask: askForTerms },
  reprice: { label: "Reprice", ask: askForRepricing },
  "apply-credit": { label: "Apply credit", ask: askToApplyCredit },
  "wire-back": { label: "Wire back", ask: askToWireBack },
  stop: { label: "Stop", effect: "The payments that await, and all later ones, are returned." },
  resume: { label: "Resume", effect: "Later payments are taken again." },
  cut: {
    label: "Cut",
    effect: "The line takes this much less. Payments that no longer fit are returned.",
  },
  "write-off": {
    label: "Write off",
    effect: "This lowers the exposure. The borrower still owes it.",
  },
  "draw-and-pay": {
    label: "Draw and pay",
    effect: "This draws the amount, and asks the bank to pay it out.",
  },
};

function askFor(operation, line, enter) {
  if (actions[operation].ask) return actions[operation].ask(line);
  const order = { operation, counterparty: line.member };
  const ref = input("ref");
  const amount = input("amount", { inputmode: "decimal", placeholder: "0.00" });
  const due = operation === "draw-and-pay" && dayField("Due, if it has a date", "due");
  const send = () => {
    if (!ref.value.trim()) throw new Error("Give it a reference of your own.");
    enter({
      ...order,
      ...(due && valuesIn(due)),
      ref: ref.value,
      amount: hasAmount(order) ? requireAmount(amount.value) : "0",
    });
  };
  ask(
    describe(order),
    actions[operation].label,
    send,
    figures(line, ["limit", "paid_out", "awaiting", "available", "exposure"]),
    hint(actions[operation].effect),
    field("Reference", ref),
    hasAmount(order) && field("Amount", amount),
    due,
  );
}

function describeTerms({ rate, basis, late_margin: margin, fee, tenor, expiry }) {
  const parts = [
    `${rate}% ${basis.toUpperCase()}`,
    margin !== "0" && `${margin}% more if late`,
    fee !== "0" && `fee ${fee}%`,
    tenor !== undefined && `up to ${count(tenor, "day")}`,
    expiry && `until ${expiry}`,
  ];
  return h("div", { class: "detail" }, parts.filter((part) => part).join(", "));
}

function memberColumn(title, direction) {
  const payments = (line) => withQuery("#payments", { member: line.member, direction });
  const cell = (line) => [
    h("a", { href: payments(line), title: "Its payments" }, line.member),
    line.stopped && [" ", h("span", { class: "badge" }, "Stopped")],
    line.expired && [" ", h("span", { class: "badge" }, "Expired")],
    line.terms && describeTerms(line.terms),
  ];
  return { title, class: "words", cell };
}

function amountColumns(names, lines) {
  const isUsed = (name) => lines.some((line) => (line[name] ?? "0.00") !== "0.00");
  const shown = [...names, ...["set_off", "reversing", "credit"].filter(isUsed)];
  return shown.map((name) => moneyColumn(capitalise(name), (line) => line[name]));
}

function drawTotals(totals) {
  return h(
    "dl",
    { class: "tiles" },
    tile("lent", "Limits granted", totals.limit, `${money(totals.available)} available`),
    tile("paid-out", "Paid out", totals.paid_out, "Accepted, less what was paid back"),
    tile("awaiting", "Awaiting", totals.awaiting, "Payments to accept or return"),
    tile("exposure", "Exposure", totals.exposure, `${money(totals.written_off)} written off`),
  );
}

function rangeOf(first, all) {
  return `${count(first + 1)} to ${count(Math.min(first + pageSize, all))}`;
}

// Of all this, a borrower gets only the day and the button.
function lentCard(isBank, actionColumn, saveButton, onChange) {
  let cursors = []; // Of each page after the first, up to the one that is shown.
  const turnTo = (pages) => {
    cursors = pages;
    onChange();
  };
  const choices = [
    field("Borrower", input("search", { type: "search", "data-first": true })),
    field(
      "Show",
      select("only", [
        ["", "All lines"],
        ["awaiting", "With payments awaiting"],
        ["stopped", "Stopped"],
        ["cut", "Cut"],
        ["written_off", "Written off"],
        ["reversing", "With a reversal pending"],
        ["credit", "With a credit"],
      ]),
    ),
    field(
      "Order",
      select("order", [
        ["name", "By name"],
        ["exposure", "Largest exposure"],
        ["limit", "Largest limit"],
      ]),
    ),
  ];
  const moment = dayField("At the end of", "day");
  const filters = filterForm(() => turnTo([]), isBank && choices, moment, saveButton);
  const operationsOn = (line) => [
    line.stopped ? "resume" : "stop",
    "cut",
    "write-off",
    "terms",
    ...(line.terms && line.paid_out !== "0.00" ? ["reprice"] : []),
    ...(line.credit ? ["apply-credit", "wire-back"] : []),
  ];
  const columns = (shown, isOfADay) => [
    memberColumn("Borrower", "received"),
    ...amountColumns(lentAmounts, shown),
    ...actionColumn(operationsOn, isOfADay),
  ];
  const list = live(
    ({ lines = [], all, pages, next, whenEmpty, isOfADay }) => [
      table(columns(lines, isOfADay), lines, whenEmpty),
      (next || pages.length > 0) && [
        hint(`These are ${rangeOf(pages.length * pageSize, all)} of ${count(all, "line")}.`),
        h(
          "div",
          { class: "buttons" },
          pages.length > 0 && button("Previous page", () => turnTo(pages.slice(0, -1))),
          next && button("Next page", () => turnTo([...pages, next])),
        ),
      ],
    ],
    { id: "lines" },
  );
  const choice = () => {
    const { day, ...rest } = filters.values();
    return { ...rest, as_of: periodOf("", day).until };
  };
  const query = () => ({ ...choice(), limit: pageSize, after: cursors.at(-1) });
  const update = ({ lines, count: all, next_after: next, totals, error }, isOfADay) => {
    const whenEmpty = error ?? (totals.limit === "0.00" ? "A grant opens a line." : "No line matches.");
    if (cursors.length > 0 && lines?.length === 0 && !next) return turnTo([]);
    list.update({ lines, all, pages: cursors, next, whenEmpty, isOfADay });
  };
  const element = isBank ? card("Lent", filters.element, list.element) : filters.element;
  return { element, update, choice, query };
}

export function linesScreen(session, signal) {
  const isBank = session.party?.role === "bank";
  const entered = enteredBy(session);
  const problem = problemBox();
  const action = (line) => (operation) =>
    button(actions[operation].label, () => askFor(operation, line, entered.add), {
      "aria-label": `${actions[operation].label} ${line.member}`,
    });
  // Another day's figures and terms are no ground for a new request.
  const actionColumn = (operationsOn, isOfADay) =>
    session.roles.includes("enter") && !isOfADay
      ? [
          {
            title: "Action",
            class: "actions",
            cell: (line) => operationsOn(line).map(action(line)),
          },
        ]
      : [];
  const borrowedColumns = (lines, isOfADay) => [
    memberColumn("Bank", "sent"),
    ...amountColumns(borrowedAmounts, lines),
    ...actionColumn((line) => (line.stopped || line.expired ? [] : ["draw-and-pay"]), isOfADay),
  ];
  const borrowed = live(
    ({ borrowed: lines = [], error, isOfADay }) =>
      (!isBank || lines.length > 0) &&
      card(
        "Borrowed",
        table(borrowedColumns(lines, isOfADay), lines, error ?? "No bank has granted a line."),
      ),
    { id: "borrowed" },
  );
  const totals = live((sums) => sums && drawTotals(sums));
  const save = () =>
    problem.attempt(() =>
      download(withQuery("/v1/lines", { ...lent.choice(), format: "csv" })),
    );
  const lent = lentCard(isBank, actionColumn, button("Download CSV", save), () => refresh());
  const readLines = reportReader("/v1/lines");
  const refresh = keepFresh(signal, async () => {
    const book = await readLines(lent.query);
    const isOfADay = Boolean(book.until ?? book.as_of);
    lent.update(book, isOfADay);
    totals.update(book.totals ?? null);
    borrowed.update({ borrowed: book.borrowed, error: book.error, isOfADay });
  });
  const reach = live(drawReach, { role: "status" });
  keepFresh(signal, async () => reach.update((await get("/v1/balances")).ledger_reachable));
  entered.onAnswer = refresh;
  return [
    reach.element,
    isBank && totals.element,
    h("section", { class: "card answers" }, entered.element),
    lent.element,
    borrowed.element,
    problem.element,
  ];
}
