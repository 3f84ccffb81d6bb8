// What a clerk entered on this page, each followed to its final answer. A list outlasts changes
// of screen, and rests while its clerk is signed out.
import { clerkIn, isSignedInAs, pause, withQuery } from "./api.js";
import { column, describe, hasAmount, particulars, status, wholeSum } from "./columns.js";
import { deliver, readAgain } from "./delivery.js";
import { ask } from "./dialog.js";
import { button, h, show } from "./dom.js";
import { money, parseAmount, requireAmount, requireDay, sentence } from "./format.js";
import { letOrdersLapse } from "./orders_to_wire.js";
import { retryButton } from "./retry.js";
import { canBeRetried, earlierEntryOf, hasFailed, isOpen, mayBeUndone } from "./standing.js";

const keptLines = 3;
const lists = new Map();

// A bank may take days, so the more lines a list has, the less often each of them asks.
function pauseFor(request, list) {
  if (request.status === "pending") return pause(200);
  return pause(Math.max(2000, 200 * list.element.childElementCount));
}

function remarkOn(request) {
  if (!hasFailed(request)) return null;
  return [
    request.pair?.drawn && "The amount is still drawn: pay it again, or repay it. ",
    request.repeat && `This is the earlier answer, to the entry ${earlierEntryOf(request)}.`,
  ];
}

function paymentLink({ payment, ref }) {
  return payment && h("a", { href: withQuery("#payments", { search: ref }) }, "See the payment");
}

function explainConflict(holder) {
  const what = `${describe(holder)} ${money(wholeSum(holder))}`;
  return canBeRetried(holder)
    ? `Under this reference, ${what} was ${holder.undone ? "undone" : holder.status} earlier.`
    : `This reference is taken: ${what}.`;
}

function draw(line, request, remark, action) {
  const amount = parseAmount(wholeSum(request));
  const ref = column.ref.cell({ ref: request.ref });
  const needsALook = hasFailed(request) || request.repeat;
  line.classList.toggle("failed", hasFailed(request));
  line.dataset.key = `${request.operation} ${request.ref}`;
  show(
    line,
    h("div", {}, h("strong", {}, describe(request)), " ", ref, particulars(request)),
    h("div", { class: "number" }, hasAmount(request) && (amount ? money(amount) : request.amount)),
    h(
      "div",
      { class: "outcome" },
      status(request),
      h("span", { class: "detail" }, remark),
      action,
      needsALook && button("Dismiss", () => line.remove(), { class: "link" }),
    ),
  );
}

async function follow(line, list, request) {
  let shown;
  const redraw = () => {
    const text = JSON.stringify(request);
    if (text === shown) return;
    shown = text;
    const action = canBeRetried(request) ? retryButton(request) : paymentLink(request);
    draw(line, request, remarkOn(request), action);
    list.onAnswer();
  };
  for (;;) {
    redraw();
    letOrdersLapse([request], redraw);
    // A colleague may try a failure again.
    const waits = isOpen(request) || request.reversal?.status === "pending";
    const mayChange = waits || mayBeUndone(request) || canBeRetried(request);
    if (!line.parentNode || !mayChange) return;
    await pauseFor(request, list);
    if (document.hidden || !isSignedInAs(list.clerk)) continue;
    request = await readAgain(request).catch(() => request);
  }
}

// It moves a line back into the form. What was half typed there takes the line's place.
function editButton(label, line, list, typed) {
  const edit = () => {
    const { draft } = list;
    if (draft.ref || draft.amount) {
      const finish = editButton("Finish", line, list, draft);
      draw(line, { ...draft, status: "not_entered" }, "You had begun to type this.", finish);
    } else {
      line.remove();
    }
    list.draft = typed;
    location.hash = "#overview";
    list.onCorrect(typed);
  };
  return button(label, edit, { class: "link" });
}

function differentButton(line, list, typed, error) {
  const send = () => {
    line.remove();
    list.add({ ...typed, different: true });
  };
  const title = ["Is ", h("bdi", {}, typed.ref), " a different request?"];
  const confirm = () => ask(title, "Enter it too", send, h("p", {}, sentence(error.message)));
  return button("It is different", confirm, { class: "link" });
}

// What was typed is an order with its amount and due date as the clerk wrote them.
function orderOf({ due, amount, ...rest }) {
  requireDay(due, "due date");
  return { ...rest, amount: requireAmount(amount), ...(due && { details: { due } }) };
}

async function enter(line, list, typed, isFromForm) {
  try {
    const order = orderOf(typed);
    const drawUnsaved = (why = "") =>
      draw(line, { ...order, status: "not_saved_yet" }, `Keep this page open. ${why}`);
    drawUnsaved();
    const saved = await deliver(list.clerk, order, (error) => drawUnsaved(sentence(error.message)));
    await follow(line, list, saved);
  } catch (error) {
    const holder = error.details?.request;
    const doubt = error.mayBeSaved ? " An earlier try may have been saved: look in History." : "";
    const isConflict = holder && error.code === "conflict";
    draw(
      line,
      { ...typed, ref: holder?.ref ?? typed.ref, status: "not_entered" },
      isConflict ? explainConflict(holder) : sentence(error.message) + doubt,
      holder && canBeRetried(holder)
        ? retryButton({ ...holder, details: null, ...orderOf(typed), ref: holder.ref })
        : [
            error.code === "lookalike" && differentButton(line, list, typed, error),
            isFromForm && editButton("Correct", line, list, typed),
          ],
    );
  }
}

function newList(clerk) {
  const element = h("ul", { class: "entered", "aria-live": "polite" });
  const add = (typed, { isFromForm = false } = {}) => {
    const line = h("li");
    // Only successes make way, so that nothing else goes unseen.
    for (const [index, old] of [...element.children].entries()) {
      const isRetried = typed.try_again && old.dataset.key === `${typed.operation} ${typed.ref}`;
      const isDone = index + 1 >= keptLines && old.querySelector(".committed, .accepted");
      if (isDone || (isRetried && old.matches(".failed"))) old.remove();
    }
    element.prepend(line);
    enter(line, list, typed, isFromForm);
    element.scrollTop = 0;
    element.scrollIntoView({ block: "nearest" });
  };
  // `draft` is what the entry form holds.
  const list = { clerk, element, add, draft: {}, onAnswer() {}, onCorrect(_typed) {} };
  return list;
}

export function enteredBy(session) {
  const clerk = clerkIn(session);
  if (!lists.has(clerk)) lists.set(clerk, newList(clerk));
  return lists.get(clerk);
}

// How many entries the clerk has typed or entered that the wallet has not saved.
export function countUnsaved(session) {
  const { element, draft } = enteredBy(session);
  return element.querySelectorAll(".not_saved_yet").length + (draft.ref || draft.amount ? 1 : 0);
}
