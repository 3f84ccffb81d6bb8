// Asking afresh for a request that came to nothing, perhaps with another amount or at another bank.
import { currentSession } from "./api.js";
import { answersPayment, contentOf, describe, hasAmount, nameOfSum, particulars, refOf, status } from "./columns.js";
import { ask } from "./dialog.js";
import { button, dayField, field, h, hint, input, select, valuesIn } from "./dom.js";
import { memberField } from "./filters.js";
import { money, requireAmount } from "./format.js";
import { canBeRetried } from "./standing.js";

// The frame replaces it with one that enters the order and shows its answer.
export const retryHooks = { enter(_order) {} };

// These have no parts that a clerk could give.
function servicedFields(details) {
  const sum = nameOfSum(details);
  if (!sum || (sum === "wired" && !details.hold_surplus)) return undefined;
  const { [sum]: _sum, ...rest } = details;
  const others = detailFields({ operation: "pay", details: rest });
  const content = (amount) => {
    const stated = others.content(amount);
    return { ...stated, details: { ...stated.details, [sum]: stated.amount } };
  };
  return { shown: others.shown, content };
}

function paybackFields({ wired, interest, fees, value_date: day, loan, loans }) {
  if (!(wired || interest || fees || day)) return undefined;
  const meaning = select("meaning", [
    ["wired", "The whole wire, which the wallet splits"],
    ["principal", "Principal, beside the interest and fees"],
  ]);
  meaning.value = wired ? "wired" : "principal";
  const charge = (label, name, value) => field(label, input(name, { inputmode: "decimal", value }));
  const charges = [charge("Interest", "interest", interest), charge("Fees", "fees", fees)];
  const always = [field("The amount is", meaning), dayField("Value date", "value_date", day)];
  const fields = h("div", { class: "fields" }, always);
  meaning.onchange = () => {
    for (const one of charges) meaning.value === "wired" ? one.remove() : fields.append(one);
  };
  meaning.onchange();
  const content = (amount) => {
    const { meaning: chosen, value_date, ...parts } = valuesIn(fields);
    const details = { loan, loans, value_date };
    for (const [name, text] of Object.entries(parts)) details[name] = requireAmount(text);
    if (chosen === "wired") details.wired = requireAmount(amount);
    const paysOnlyCharges = Object.keys(parts).length > 0 && !/[1-9]/.test(amount);
    return { amount: paysOnlyCharges ? "0" : requireAmount(amount), details };
  };
  const first = loans ? `loans ${loans.join(", ")}` : loan && `loan ${loan}`;
  return { shown: [fields, first && hint(`It goes first to the ${first}.`)], content };
}

// All of a request's details are sent again, so all are shown. Its dates can be corrected.
function detailFields(request) {
  const { due, value_date: day, ...rest } = request.details ?? {};
  const dates = h(
    "div",
    { class: "fields" },
    due && dayField("Due", "due", due),
    day && dayField("Value date", "value_date", day),
  );
  const content = (amount) => ({
    amount: hasAmount(request) ? requireAmount(amount) : request.amount,
    details: request.details ? { ...rest, ...valuesIn(dates) } : undefined,
  });
  const others = Object.keys(rest).length > 0 && particulars({ details: rest });
  return { shown: [(due || day) && dates, others], content };
}

function openDialog(request) {
  const amount = input("amount", {
    value: money(request.details?.[nameOfSum(request.details)] ?? request.amount),
    inputmode: "decimal",
    readonly: answersPayment(request),
  });
  const isPayment = ["pay", "draw-and-pay"].includes(request.operation);
  const to = memberField("To", "counterparty", currentSession().party);
  const counterparty = to.querySelector("input");
  counterparty.value = request.counterparty;
  const stated = request.details ?? {};
  const payback = request.operation === "pay" && (servicedFields(stated) ?? paybackFields(stated));
  const details = payback || detailFields(request);
  // It names the failure that the clerk saw, so sending it twice asks afresh only once.
  const send = () =>
    retryHooks.enter({
      ...contentOf(request),
      ...(isPayment && { counterparty: counterparty.value }),
      ...details.content(amount.value),
      try_again: true,
      after_receipt: request.receipt?.position,
    });
  const what = describe(isPayment ? { operation: request.operation } : request);
  ask(
    [what, " ", h("bdi", {}, refOf(request))],
    "Enter it again",
    send,
    isPayment && to,
    hasAmount(request) && field("Amount", amount),
    details.shown,
    hint(
      request.pair?.drawn
        ? "The payment is sent afresh with the cash that was drawn for it. If that cash has been " +
            "repaid or spent by then, the amount is drawn again. To ask for more, repay it first."
        : "It is asked afresh under the same reference, and still counts at most once.",
    ),
  );
}

export function retryButton(request) {
  const attributes = { class: "link", "aria-label": `Try again ${request.ref}` };
  return (
    currentSession()?.roles.includes("enter") &&
    button("Try again", () => openDialog(request), attributes)
  );
}

// For a list with the newest first, which may have been read before its failures were tried again.
export function withRetriesMarked(rows) {
  const seen = new Set();
  return rows.map((row) => {
    if (row.received) return row;
    const key = `${row.operation} ${row.ref}`;
    const wasRetried = seen.has(key);
    seen.add(key);
    return wasRetried ? { ...row, tried_again: true } : row;
  });
}

export const statusColumn = {
  title: "Status",
  cell: (request) => [status(request), canBeRetried(request) && retryButton(request)],
};
