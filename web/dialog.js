// Asking before anything that moves money. A dialog opens on Cancel, and Enter in its fields does
// nothing. So keys that were meant for something else do no harm, and the clerk sees what was
// clicked in a list that may have shifted.
import { button, h, problemBox } from "./dom.js";

function open(title, ...content) {
  const dialog = h(
    "dialog",
    { class: "card stack", "aria-labelledby": "question", onclose: () => dialog.remove() },
    h("h2", { id: "question" }, title),
    content,
  );
  document.querySelector("dialog")?.remove();
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

export function tell(title, ...content) {
  const close = button("Close", () => dialog.close(), { autofocus: true });
  const dialog = open(title, content, h("div", { class: "buttons" }, close));
}

// `act` runs when the clerk agrees. If it throws at once, the dialog stays and shows why.
export function ask(title, label, act, ...content) {
  const problem = problemBox();
  const agree = () =>
    problem.attempt(() => {
      act();
      dialog.close();
    });
  const dialog = open(
    title,
    content,
    problem.element,
    h(
      "div",
      { class: "buttons" },
      button(label, agree, { class: "primary" }),
      button("Cancel", () => dialog.close(), { autofocus: true }),
    ),
  );
}
