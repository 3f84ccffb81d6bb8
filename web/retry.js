// Asking afresh for a request that came to nothing, perhaps with another amount or at another bank.
import { currentSession } from "./api.js";
import { answersPayment, contentOf, describe, hasAmount, refOf, status } from "./columns.js";
import { ask } from "./dialog.js";
import { button, dayField, field, h, hint, input, valuesIn } from "./dom.js";
import { memberField } from "./filters.js";
import { money, requireAmount } from "./format.js";
import { canBeRetried } from "./standing.js";

// The frame replaces it with one that enters the order and shows its answer.
export const retryHooks = { enter(_order) {} };

function openDialog(request) {
  const amount = input("amount", {
    value: money(request.amount),
    inputmode: "decimal",
    readonly: answersPayment(request) || request.pair?.drawn,
  });
  const isPayment = ["pay", "draw-and-pay"].includes(request.operation);
  const to = memberField("To", "counterparty", currentSession().party);
  const counterparty = to.querySelector("input");
  counterparty.value = request.counterparty;
  const due = request.details?.due && dayField("Due", "due", request.details.due);
  // It names the failure that the clerk saw, so sending it twice asks afresh only once.
  const send = () =>
    retryHooks.enter({
      ...contentOf(request),
      ...(isPayment && { counterparty: counterparty.value }),
      ...(due && { details: { ...request.details, due: valuesIn(due).due } }),
      amount: requireAmount(amount.value),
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
    due,
    hint(
      request.pair?.drawn
        ? "Nothing more is drawn. The payment is sent afresh under the same reference."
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
