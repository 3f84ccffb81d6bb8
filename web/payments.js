// Payments to banks: where each stands, and the bank's decision on those that await it.
import { acceptedCard } from "./accepted.js";
import { download, keepFresh, sendDecision, withQuery } from "./api.js";
import { column, moneyColumn } from "./columns.js";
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
  show,
  table,
  valuesIn,
} from "./dom.js";
import { anyOf, filterForm, getUnlessMistyped, memberField } from "./filters.js";
import { capitalise, count, dueWords, hasPassed, money, totalOf, when } from "./format.js";
import { undoButton } from "./loan_dialogs.js";
import { outcomesCard } from "./outcomes.js";
import { pagedList } from "./pages.js";
import { selection } from "./selection.js";

const pageSize = 50;
const maxShown = 1000;
const reasons = {
  over_line: "Over the line",
  stopped: "The line was stopped",
  over_tenor: "Beyond the line's tenor",
  expired: "The line had expired",
  cancelled: "Its acceptance was cancelled",
};
const effects = {
  accept: "The bank then owes the money. Wire it only if it then shows under Accepted by you.",
  return: "The borrower gets its cash back, and no money is wired.",
};

const betweenBanks =
  "Between banks this wire is also how a loan is paid back. So never wire a repayment before you " +
  "have accepted the lender's payment.";

const sources = [
  ["", "Is to be wired"],
  ["opening", "Was paid out by another system, and bears interest from that day"],
];

function acceptanceIn(day, source) {
  return { ...valuesIn(day), ...(source && valuesIn(source).opening && { opening: true }) };
}

function isFromBank(payment) {
  return payment.from_role === "bank";
}

const doubt = "Its clerk was removed or is unknown. Ask an administrator whether it was wired.";

function standing(payment) {
  const { status, reason, answer, decided_at: decided, decided_by: clerk } = payment;
  const underWay =
    answer &&
    `${answer.operation === "accept" ? "Acceptance" : "Return"} ${answer.status.replace("_", " ")}`;
  const by = answer?.entered_by ?? clerk;
  const due = payment.due && dueWords(payment.due, payment.time);
  const remarks = [due, reasons[reason], underWay, by && `by ${by}`, decided && when(decided)];
  return [
    h("span", { class: `badge ${status}` }, capitalise(status)),
    h("span", { class: "detail" }, remarks.filter((remark) => remark).join(" · ")),
    payment.clerk_in_doubt && h("div", { class: "notice" }, doubt),
  ];
}

function columnsOf(isReceived) {
  const [title, side] = isReceived ? ["From", "from"] : ["To", "to"];
  return [
    column.time,
    { title, class: "words", cell: (payment) => payment[side] },
    { ...column.ref, cell: (payment) => column.ref.cell({ ref: payment.ref, payment }) },
    column.amount,
    { title: "Status", cell: standing },
  ];
}

function summarise(payments) {
  const [{ ref, id, from, amount, due }] = payments;
  if (payments.length === 1) {
    return `${ref ?? id} from ${from} for ${money(amount)}${due ? `, due ${due}` : ""}`;
  }
  const borrowers = new Set(payments.map((payment) => payment.from)).size;
  const payers = borrowers === 1 ? from : count(borrowers, "borrower");
  return `${count(payments.length, "payment")} from ${payers} for ${totalOf(payments)}`;
}

// It follows the field in which the clerk gives the day of the wire.
function overdueNotice(payments, field) {
  const notice = h("div", { role: "status" });
  const warn = () => {
    const day = field.querySelector("input").value;
    const late = payments.filter(({ due }) => due && (hasPassed(due) || due < day)).length;
    const words = `${count(late, "loan")} would be overdue at once.`;
    show(notice, late > 0 && h("p", { class: "notice" }, words));
  };
  field.addEventListener("input", warn);
  warn();
  return notice;
}

function paybacksList({ party }, signal, filters) {
  const reversalOf = ({ from, to, ref, amount, details, reversal, irreversible }) =>
    reversal
      ? h("span", { class: "badge" }, reversal === "done" ? "Reversed" : "Reversal pending")
      : from === party.name &&
        !irreversible &&
        undoButton("reverse", { ref, amount, details, counterparty: to });
  const referenceOf = ({ ref, details }) => [
    ref,
    details?.cause && h("div", { class: "detail" }, capitalise(details.cause)),
    details?.surplus && !details.cause && h("div", { class: "detail" }, `${money(details.surplus)} held`),
  ];
  const columns = [
    column.time,
    { title: "From", class: "words", cell: (payback) => payback.from },
    { title: "To", class: "words", cell: (payback) => payback.to },
    { title: "Reference", class: "words", cell: referenceOf },
    { ...column.amount, title: "Total" },
    moneyColumn("Principal", (payback) => payback.amount),
    moneyColumn("Interest", (payback) => payback.details?.interest),
    moneyColumn("Fees", (payback) => payback.details?.fees),
    { title: "Reversal", class: "actions", cell: reversalOf },
  ];
  const read = (before) => {
    const { direction, member, search } = filters.values();
    const query = { direction, member, search, before };
    return getUnlessMistyped("/v1/paybacks", query, { paybacks: [] });
  };
  const draw = ({ paybacks, next_before: next }) =>
    table(columns, paybacks, next ? "None among these entries. Look at older ones." : "None.");
  return pagedList(signal, "paybacks", read, draw);
}

export function paymentsScreen(session, signal) {
  const isBank = session.party?.role === "bank";
  const problem = problemBox();
  const done = h("p", { class: "said", role: "status" });
  const outcomes = outcomesCard("Decided by you");
  let wanted = pageSize;

  const send = async (decision, payments, dates) => {
    show(done);
    await problem.attempt(async () => {
      const decided = await outcomes.watch(async (position) => {
        // An earlier decision that an approver rejected must not stand in for this one.
        const ids = payments.map(({ id }) => id);
        const body = { ids, ...dates, try_again: true, after_receipt: position };
        const { requests } = await sendDecision(`/v1/payments/${decision}`, body).catch((error) => {
          if (payments.length === 1 || error.passes !== false) throw error;
          throw new Error(`None of the ${payments.length} was ${decision}ed: ${error.message}`);
        });
        return requests.map((request, index) => ({
          ...request,
          payment: payments[index],
          decider: session.name,
          repeat: request.entered_by !== session.name,
        }));
      });
      chosen.untick(payments);
      const own = payments.filter((_payment, index) => !decided[index].repeat);
      show(done, own.length > 0 && `Entered: ${decision} ${summarise(own)}. The outcome is below.`);
    });
    refresh();
  };
  const buttonsFor = (payments, which, name = which) =>
    Object.keys(effects).map((decision) => {
      const verb = capitalise(decision);
      const question = `${verb} ${summarise(payments)}?`;
      const onclick = () => {
        const warning = decision === "accept" && payments.some(isFromBank) && hint(betweenBanks);
        const day = decision === "accept" && dayField("Day of the wire, if not today", "value_date");
        const source = day && !payments.some(isFromBank) && field("The money", select("opening", sources));
        const act = () => send(decision, payments, day && acceptanceIn(day, source));
        const overdue = day && overdueNotice(payments, day);
        ask(question, verb, act, hint(effects[decision]), warning, overdue, day, source);
      };
      return button(`${verb} ${which}`.trim(), onclick, { "aria-label": `${verb} ${name}` });
    });
  const nameOf = ({ ref, id }) => ref ?? id;
  const chosen = selection(
    ({ id }) => id,
    nameOf,
    (payments) => buttonsFor(payments, `the ${payments.length} chosen`),
  );
  const showUpTo = (most) => {
    wanted = Math.min(most, maxShown);
    refresh();
  };
  const list = live(
    ({ payments, next_before: next, isReceived, error }) => {
      const mayDecide = isReceived && session.roles.includes("enter");
      const open = payments.filter(
        ({ status, answer }) => mayDecide && status === "awaiting" && !answer,
      );
      const cell = (payment) =>
        open.includes(payment) && buttonsFor([payment], "", nameOf(payment));
      const decision = mayDecide ? [{ title: "Decision", class: "actions", cell }] : [];
      const columns = [...chosen.columnsFor(open), ...columnsOf(isReceived), ...decision];
      return [
        table(columns, payments, error ?? "No payment matches."),
        next &&
          (payments.length < maxShown
            ? button("Show older", () => showUpTo(wanted * 2))
            : hint(`These are the newest ${count(maxShown)}. The file has them all.`)),
      ];
    },
    { id: "payments" },
  );
  // The file has every payment and payback that passes the other filters, so that it can be added up.
  const save = () =>
    problem.attempt(() => {
      if (filters.values().search) throw new Error("Clear the search to download a file.");
      return download(withQuery("/v1/payments", { ...filters.values(), format: "csv" }));
    });
  const filters = filterForm(
    () => {
      showUpTo(pageSize);
      paybacks.showNewest();
    },
    field("Reference or name", input("search", { type: "search", "data-first": true })),
    memberField(isBank ? "Member" : "Bank", "member", session.party),
    field("Status", anyOf("status", ["awaiting", "returning", "accepted", "returned"])),
    isBank &&
      field(
        "Direction",
        select("direction", [
          ["received", "Received"],
          ["sent", "Sent"],
        ]),
      ),
    button("Download CSV", save),
  );
  const paybacks = paybacksList(session, signal, filters);
  const refresh = keepFresh(signal, async () => {
    const query = filters.values();
    const none = { payments: [] };
    const page = await getUnlessMistyped("/v1/payments", { ...query, limit: wanted }, none);
    for (const payment of page.payments) payment.decided_by = page.decided_by[payment.id];
    list.update({ ...page, isReceived: query.direction === "received" });
  });
  keepFresh(signal, outcomes.follow);
  return [
    isBank && session.roles.includes("enter") && acceptedCard(session, signal),
    h(
      "section",
      { class: "card" },
      filters.element,
      list.element,
      chosen.element,
      problem.element,
      done,
    ),
    outcomes.element,
    card(
      "Paid back",
      hint("What a line has paid out is its accepted payments less the principal of these, unless reversed."),
      paybacks.element,
    ),
  ];
}
