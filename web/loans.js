// The loan book: what is open, when it is due and what it costs.
import { ages, drawCharts, drawLines } from "./ageing.js";
import { call, download, get, keepFresh, withQuery } from "./api.js";
import { column, figures, moneyColumn } from "./columns.js";
import { ask, tell } from "./dialog.js";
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
} from "./dom.js";
import { enteredBy } from "./entered.js";
import { filterForm, memberField, reportReader } from "./filters.js";
import { capitalise, count, money, periodOf, requireDay, sumOf, when } from "./format.js";
import { askForExtension, askForPayback, undoButton } from "./loan_dialogs.js";
import { askForRepricing, askForWaiver, askForWriteOff } from "./servicing_dialogs.js";

const pageSize = 50;
const shownLines = 10;
const shownFigures = [
  "principal",
  "repaid",
  "interest",
  "interest_paid",
  "fee",
  "fee_paid",
  "owed",
  "written_off",
  "principal_waived",
  "interest_waived",
  "fee_waived",
];
const amountColumn = (name) => moneyColumn(capitalise(name), (row) => row[name]);

function standing({ status, days_overdue: days, owed, written_off: lost }) {
  if (status === "repaid" && owed !== "0.00") {
    const badge = h("span", { class: "badge awaiting" }, "Owes charges");
    return [badge, h("span", { class: "detail" }, `of ${money(owed)}`)];
  }
  const kind = { open: "awaiting", repaid: "accepted" }[status] ?? status;
  const isLost = status === "written_off";
  return [
    h("span", { class: `badge ${kind}` }, capitalise(status)),
    days > 0 && h("span", { class: "detail" }, `${isLost ? "overdue " : ""}by ${count(days, "day")}`),
    lost && !isLost && h("div", { class: "detail" }, `${money(lost)} is written off`),
  ];
}

function showLoan(loan, mayCorrect) {
  const { id, ref, member: counterparty, instalments } = loan;
  const columns = [
    { title: "Value date", class: "time", cell: (one) => one.value_date },
    {
      title: "Payback",
      class: "ref",
      cell: (one) => [
        h("bdi", {}, one.ref ?? (one.moved ? "Moved for a waiver" : "Set off")),
        one.waived && h("div", { class: "detail" }, "Waived"),
        one.undone_at && h("div", { class: "detail" }, `Undone ${when(one.undone_at)}`),
      ],
    },
    ...["principal", "interest", "fees"].map(amountColumn),
  ];
  const isUntouched = loan.status !== "cancelled" && loan.outstanding === loan.principal;
  const isOut = loan.outstanding !== "0.00";
  const servicing = [
    loan.owed !== "0.00" && button("Waive", () => askForWaiver(loan)),
    isOut && loan.rate && button("Reprice", () => askForRepricing(loan)),
    isOut && loan.status !== "written_off" && button("Write off", () => askForWriteOff(loan)),
  ];
  // The whole payment goes back, and between banks the principal lacks what was set off.
  const setOff = instalments.filter((one) => !one.ref && !one.moved && !one.undone_at);
  const amount = sumOf([loan, ...setOff].map(({ principal }) => principal));
  const mistake = { ref: id, name: ref, amount, counterparty };
  tell(
    [h("bdi", {}, ref ?? id), ` with ${counterparty}`],
    hint([
      `From ${loan.value_date}`,
      loan.rate && ` at ${loan.first_rate ?? loan.rate}% ${loan.basis.toUpperCase()}`,
      loan.late_margin > 0 && `, and ${loan.late_margin}% more if late`,
      ".",
      loan.extensions.map(({ due, time }) => ` Extended to ${due} on ${when(time)}.`),
      loan.repricings?.map(({ rate, value_date: day }) => ` At ${rate}% from ${day}.`),
      loan.opened && " Another system paid it out.",
    ]),
    figures(loan, shownFigures),
    loan.beyond_terms !== "0.00" &&
      hint(`${money(loan.beyond_terms)} of interest and fees was paid beyond its terms.`),
    table(columns, instalments, "Nothing has been paid back."),
    mayCorrect && h("div", { class: "buttons" }, servicing),
    mayCorrect && isUntouched && undoButton("cancel", mistake),
  );
}

// `end` is the time of the list's figures, if that is not the present.
function loanColumns({ mayCorrect, end }, problem) {
  const action = (label, act, loan) =>
    button(label, () => act(loan), { "aria-label": `${label} ${loan.ref ?? loan.id}` });
  const open = ({ id }) =>
    problem.attempt(async () => showLoan(await get(`/v1/loans/${id}`, { as_of: end }), mayCorrect));
  const payBack = (loan) => problem.attempt(() => askForPayback(loan));
  const actions = (loan) => [
    action("Details", open, loan),
    mayCorrect && loan.owed !== "0.00" && action("Pay back", payBack, loan),
    mayCorrect && loan.due && loan.outstanding !== "0.00" && action("Extend", askForExtension, loan),
  ];
  return [
    { ...column.ref, cell: (loan) => column.ref.cell({ payment: loan }) },
    { title: "Member", class: "words", cell: (loan) => loan.member },
    { title: "Due", class: "time", cell: (loan) => loan.due },
    ...["principal", "outstanding", "interest"].map(amountColumn),
    { title: "Status", cell: standing },
    { title: "Action", class: "actions", cell: actions },
  ];
}

function policyCard(session, signal) {
  const problem = problemBox();
  const set = (does) =>
    problem.attempt(() => call("PUT", "/v1/loan-policy", { repay_unasked: does }).then(refresh));
  const words = (does) =>
    does
      ? "The wallet repays each new payback by itself, with no approval."
      : "A payback stays as cash until a clerk repays with it.";
  const draw = ({ repay_unasked: does }) => {
    const label = does ? "Stop repaying unasked" : "Repay unasked";
    const confirm = () => ask(`${label}?`, label, () => set(!does), hint(words(!does)));
    return [hint(words(does)), session.roles.includes("administer") && button(label, confirm)];
  };
  const policy = live(draw, { id: "loan-policy" });
  const refresh = keepFresh(signal, async () => policy.update(await get("/v1/loan-policy")));
  return card("Paybacks", policy.element, problem.element);
}

function filterFields({ party }) {
  const choices = (...names) => names.map((name) => [name, capitalise(name)]);
  const isBank = party?.role === "bank";
  const statuses = ["open", "overdue", "owing", isBank && "written_off", "repaid", "cancelled", "any"];
  return [
    field("Whole reference, or id", input("ref", { type: "search" })),
    memberField(isBank ? "Member" : "Bank", "member", party),
    field("Status", select("status", choices(...statuses.filter((name) => name)))),
    field("Overdue by", select("age", [["", "Any"], ...ages])),
    dayField("Due from", "due_from"),
    dayField("Due before", "due_until"),
    dayField("At the end of", "day"),
    isBank && field("Side", select("side", choices("lent", "borrowed"))),
  ];
}

export function loansScreen(session, signal) {
  const entered = enteredBy(session);
  const problem = problemBox();
  let after;
  const turnTo = (place) => {
    after = place;
    refresh();
  };
  let idSought; // What was typed, if no loan has that reference and it has the shape of an id.
  // A coming day shows the loans as they will stand if nothing more is entered.
  const queries = (id = idSought) => {
    const { day, status, side, member, ref, ...rest } = filters.values();
    for (const due of [rest.due_from, rest.due_until]) requireDay(due);
    const whole = { side, member, as_of: periodOf("", day).until };
    const named = ref === id ? { id } : { ref };
    const listed = { ...whole, ...rest, ...named, status: status === "any" ? "" : status };
    // Below all the open loans, the screen has those that owe only charges.
    const hasBoth = status === "open" && ![day, ref, ...Object.values(rest)].some((value) => value);
    return { whole, listed, hasBoth, saved: hasBoth ? { ...listed, status: "owing" } : listed };
  };
  const saveButton = (path, part) =>
    button("Download CSV", () =>
      problem.attempt(() => download(withQuery(path, { ...queries()[part], format: "csv" }))),
    );
  const filters = filterForm(turnTo, filterFields(session), saveButton("/v1/loans", "saved"));
  const charts = live((ageing) => ageing.totals && drawCharts(ageing), { class: "stack", id: "charts" });
  const lines = live((ageing) => ageing.totals && drawLines(ageing), { id: "ageing" });
  const list = live(
    ({ loans = [], next_after: next, view, error, isFirst, unpaid }) => [
      table(loanColumns(view, problem), loans, error ?? "No loan matches."),
      !isFirst && button("First", () => turnTo()),
      next && button("Next", () => turnTo(next)),
      unpaid?.loans?.length > 0 && [
        h("h3", {}, "Repaid but for interest or fees"),
        table(loanColumns(view, problem), unpaid.loans),
        unpaid.more && hint("There are more. Choose a member, or the status Owing."),
      ],
    ],
    { id: "loans" },
  );
  const reports = ["/v1/ageing", "/v1/loans", "/v1/unpaid-charges"];
  const [readAgeing, readLoans, readUnpaid] = reports.map(reportReader);
  let mustShowList = location.hash.includes("?");
  const refresh = keepFresh(signal, async () => {
    const { side, member, day, ref } = filters.values();
    let asked = {};
    const readPage = (id) =>
      readLoans(() => ({ ...(asked = queries(id)).listed, limit: pageSize, after }));
    const readList = async () => {
      const byRef = await readPage(null);
      idSought = byRef.loans?.length === 0 && /^P\d+-\d+$/.test(ref) ? ref : null;
      return idSought ? readPage(idSought) : byRef;
    };
    const [ageing, page, unpaid] = await Promise.all([
      readAgeing(() => ({ ...queries().whole, limit: shownLines })),
      readList(),
      asked.hasBoth && readUnpaid(() => ({ side, member })),
    ]);
    for (const part of [charts, lines]) part.update({ ...ageing, kept: { side, member, day } });
    const mayCorrect = side === "lent" && !day && session.roles.includes("enter");
    const view = { mayCorrect, end: asked.whole?.as_of };
    list.update({ ...page, view, isFirst: !after, unpaid });
    if (mustShowList) filters.element.scrollIntoView({ block: "center" });
    mustShowList = false;
  });
  entered.onAnswer = refresh;
  return [
    charts.element,
    h("section", { class: "card answers" }, entered.element),
    h("section", { class: "card" }, filters.element, list.element, problem.element),
    card("Ageing by line", lines.element, saveButton("/v1/ageing", "whole")),
    session.party?.role !== "bank" && policyCard(session, signal),
  ];
}
