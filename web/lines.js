// A party's lines: those that a bank lends, and those that the party has at banks.
import { download, get, keepFresh, withQuery } from "./api.js";
import { describe, hasAmount, moneyColumn, tile } from "./columns.js";
import { ask } from "./dialog.js";
import { button, card, field, h, hint, input, live, problemBox, select, table } from "./dom.js";
import { enteredBy } from "./entered.js";
import { filterForm } from "./filters.js";
import { capitalise, cents, count, money, requireAmount } from "./format.js";

const pageSize = 50;
const refreshMs = 10000; // A large bank's lines are a long answer.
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
  const order = { operation, counterparty: line.member };
  const ref = input("ref");
  const amount = input("amount", { inputmode: "decimal", placeholder: "0.00" });
  const send = () => {
    if (!ref.value.trim()) throw new Error("Give it a reference of your own.");
    enter({
      ...order,
      ref: ref.value,
      amount: hasAmount(order) ? requireAmount(amount.value) : "0",
    });
  };
  const figure = (name) =>
    line[name] && [h("dt", {}, capitalise(name)), h("dd", {}, money(line[name]))];
  ask(
    describe(order),
    actions[operation].label,
    send,
    h(
      "dl",
      { class: "figures" },
      ["limit", "paid_out", "awaiting", "available", "exposure"].map(figure),
    ),
    hint(actions[operation].effect),
    field("Reference", ref),
    hasAmount(order) && field("Amount", amount),
  );
}

function memberColumn(title, direction) {
  const payments = (line) => withQuery("#payments", { member: line.member, direction });
  const cell = (line) => [
    h("a", { href: payments(line), title: "Its payments" }, line.member),
    line.stopped && [" ", h("span", { class: "badge" }, "Stopped")],
  ];
  return { title, class: "words", cell };
}

// Only a line between two banks can have a set-off.
function amountColumns(names, lines) {
  const shown = lines.some((line) => line.set_off !== "0.00") ? [...names, "set_off"] : names;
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

function choose(lines, { search = "", only = "", order = "" }) {
  const isWanted = (line) =>
    line.member.toLowerCase().includes(search.trim().toLowerCase()) &&
    (!only || ![false, "0.00"].includes(line[only]));
  const byName = (one, other) => one.member.localeCompare(other.member);
  const byAmount = (one, other) => Number(cents(other[order]) - cents(one[order]));
  return lines.filter(isWanted).sort(order ? byAmount : byName);
}

function lentCard(actionColumn, saveButton) {
  let lines = [];
  let wanted = pageSize;
  const draw = (most = wanted) => {
    wanted = most;
    const chosen = choose(lines, filters.values());
    list.update({ shown: chosen.slice(0, wanted), all: chosen.length });
  };
  const filters = filterForm(
    () => draw(pageSize),
    field("Borrower", input("search", { type: "search", "data-first": true })),
    field(
      "Show",
      select("only", [
        ["", "All lines"],
        ["awaiting", "With payments awaiting"],
        ["stopped", "Stopped"],
        ["cut", "Cut"],
        ["written_off", "Written off"],
      ]),
    ),
    field(
      "Order",
      select("order", [
        ["", "By name"],
        ["exposure", "Largest exposure"],
        ["limit", "Largest limit"],
      ]),
    ),
    saveButton,
  );
  const operationsOn = (line) => [line.stopped ? "resume" : "stop", "cut", "write-off"];
  const columns = (shown) => [
    memberColumn("Borrower", "received"),
    ...amountColumns(lentAmounts, shown),
    ...actionColumn(operationsOn),
  ];
  const list = live(
    ({ shown, all }) => [
      table(columns(shown), shown, lines.length ? "No line matches." : "A grant opens a line."),
      all > shown.length && [
        hint(`These are the first ${count(shown.length)} of ${count(all, "line")}.`),
        button("Show more", () => draw(wanted * 2)),
      ],
    ],
    { id: "lines" },
  );
  const update = (newer) => {
    lines = newer;
    draw();
  };
  return { element: card("Lent", filters.element, list.element), update };
}

export function linesScreen(session, signal) {
  const isBank = session.party?.role === "bank";
  const entered = enteredBy(session.name);
  const problem = problemBox();
  const action = (line) => (operation) =>
    button(actions[operation].label, () => askFor(operation, line, entered.add), {
      "aria-label": `${actions[operation].label} ${line.member}`,
    });
  const actionColumn = (operationsOn) =>
    session.roles.includes("enter")
      ? [
          {
            title: "Action",
            class: "actions",
            cell: (line) => operationsOn(line).map(action(line)),
          },
        ]
      : [];
  const borrowedColumns = (lines) => [
    memberColumn("Bank", "sent"),
    ...amountColumns(borrowedAmounts, lines),
    ...actionColumn((line) => (line.stopped ? [] : ["draw-and-pay"])),
  ];
  const borrowed = live(
    (lines) =>
      (!isBank || lines.length > 0) &&
      card("Borrowed", table(borrowedColumns(lines), lines, "No bank has granted a line.")),
    { id: "borrowed" },
  );
  const totals = live(drawTotals);
  const save = () => problem.attempt(() => download("/v1/lines?format=csv"));
  const lent = lentCard(actionColumn, button("Download CSV", save));
  const refresh = async () => {
    const book = await get("/v1/lines");
    totals.update(book.totals);
    lent.update(book.lines);
    borrowed.update(book.borrowed);
  };
  entered.onAnswer = keepFresh(signal, refresh, isBank ? refreshMs : undefined);
  return [
    isBank && totals.element,
    h("section", { class: "card answers" }, entered.element),
    isBank && lent.element,
    borrowed.element,
    !isBank && h("div", {}, button("Download CSV", save)),
    problem.element,
  ];
}
