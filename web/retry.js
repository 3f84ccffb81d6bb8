// Asking afresh for a request that was refused or rejected, perhaps with another amount.
import { currentSession } from "./api.js";
import { contentOf, describe, status } from "./columns.js";
import { button, field, h, hint, input, problemBox } from "./dom.js";
import { money, requireAmount } from "./format.js";

// The frame replaces it with one that enters the order and shows its answer.
export const retryHooks = { enter(_order) {} };

// The dialog opens on Cancel, and Enter in its field does nothing. So keys that were meant for the
// entry form move no money, and the clerk sees what was clicked in a list that may have shifted.
function openDialog(request) {
  const amount = input("amount", { value: money(request.amount), inputmode: "decimal" });
  const problem = problemBox();
  const send = () =>
    problem.attempt(() => {
      const order = { ...contentOf(request), amount: requireAmount(amount.value), try_again: true };
      dialog.close();
      retryHooks.enter(order);
    });
  const dialog = h(
    "dialog",
    { class: "card stack", "aria-label": "Try again", onclose: () => dialog.remove() },
    h("h2", {}, describe(request), " ", h("bdi", {}, request.ref)),
    field("Amount", amount),
    hint("It is asked afresh under the same reference, and still counts at most once."),
    problem.element,
    h(
      "div",
      { class: "buttons" },
      button("Enter it again", send, { class: "primary" }),
      button("Cancel", () => dialog.close(), { autofocus: true }),
    ),
  );
  document.body.append(dialog);
  dialog.showModal();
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
