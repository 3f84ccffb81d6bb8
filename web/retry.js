// Asking afresh for a request that was refused or rejected, perhaps with another amount.
import { currentSession } from "./api.js";
import { answersPayment, contentOf, describe, hasAmount, refOf, status } from "./columns.js";
import { ask } from "./dialog.js";
import { button, field, h, hint, input } from "./dom.js";
import { money, requireAmount } from "./format.js";

// The frame replaces it with one that enters the order and shows its answer.
export const retryHooks = { enter(_order) {} };

function openDialog(request) {
  const amount = input("amount", {
    value: money(request.amount),
    inputmode: "decimal",
    readonly: answersPayment(request),
  });
  const send = () =>
    retryHooks.enter({
      ...contentOf(request),
      amount: requireAmount(amount.value),
      try_again: true,
    });
  ask(
    [describe(request), " ", h("bdi", {}, refOf(request))],
    "Enter it again",
    send,
    hasAmount(request) && field("Amount", amount),
    hint("It is asked afresh under the same reference, and still counts at most once."),
  );
}

export function canBeRetried(request) {
  return ["refused", "rejected"].includes(request.status);
}

export function retryButton(request) {
  const attributes = { class: "link", "aria-label": `Try again ${request.ref}` };
  return (
    currentSession()?.roles.includes("enter") &&
    button("Try again", () => openDialog(request), attributes)
  );
}

export const statusColumn = {
  title: "Status",
  cell: (request) => [status(request), canBeRetried(request) && retryButton(request)],
};
