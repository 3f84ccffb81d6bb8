// What a clerk entered on this page, each followed to its final answer. A list outlasts changes
// of screen, and rests while its clerk is signed out.
import { call, get, isSignedInAs, pause, withQuery } from "./api.js";
import { column, describe, hasAmount, isOpen, status } from "./columns.js";
import { button, h, show } from "./dom.js";
import { money, parseAmount, requireAmount, sentence, when } from "./format.js";
import { canBeRetried, retryButton } from "./retry.js";

const keptLines = 3;
const lists = new Map();
let undelivered = 0;

// The wallet finishes whatever it has taken, so only what it has not confirmed needs this page.
addEventListener("beforeunload", (event) => undelivered > 0 && event.preventDefault());

// A draw with its payment is shown as one request. It stands as the draw does until that has
// committed, and then as the payment does.
function asOne({ draw, pay }, { operation, counterparty }) {
  const part = draw.status === "committed" && pay ? pay : draw;
  return {
    ...part,
    operation,
    counterparty: pay?.counterparty ?? counterparty,
    repeat: draw.repeat,
  };
}

async function send(order) {
  const { operation, ...content } = order;
  if (operation !== "draw-and-pay") return call("POST", "/v1/requests", order);
  return asOne(await call("POST", "/v1/draw-and-pay", content), order);
}

async function readAgain(request) {
  const wait = request.status === "pending" ? 10 : 0;
  const read = (operation) => get("/v1/requests", { operation, ref: request.ref, wait });
  if (request.operation !== "draw-and-pay") return read(request.operation);
  const draw = await read("draw");
  return asOne({ draw, pay: draw.status === "committed" && (await read("pay")) }, request);
}

// Sending an order twice enters it once, so it is sent until the wallet answers.
async function deliver(clerk, order, onLost) {
  ++undelivered;
  try {
    for (; ; await pause(1000)) {
      try {
        if (isSignedInAs(clerk)) return await send(order);
      } catch (error) {
        if (!error.passes) throw error;
        if (error.code === "unreachable") onLost();
      }
    }
  } finally {
    --undelivered;
  }
}

async function follow(clerk, request, onState) {
  onState(request);
  while (isOpen(request)) {
    await pause(request.status === "pending" ? 200 : 2000);
    if (document.hidden || !isSignedInAs(clerk)) continue;
    const newer = await readAgain(request).catch(() => request);
    if (newer.status !== request.status) onState(newer);
    request = newer;
  }
}

function explainRepeat(request) {
  return canBeRetried(request)
    ? `This is the earlier answer, to the entry of ${when(request.entered_at)}.`
    : "Entered before, so it counts once.";
}

// Committed is not yet paid out.
function paymentLink({ operation, status, ref }) {
  const href = withQuery("#payments", { search: ref });
  return (
    operation === "draw-and-pay" &&
    status === "committed" &&
    h("a", { href }, "See the bank's answer")
  );
}

function explainConflict(holder) {
  const what = `${describe(holder)} ${money(holder.amount)}`;
  return canBeRetried(holder)
    ? `Under this reference, ${what} was ${holder.status} earlier.`
    : `This reference is taken: ${what}.`;
}

// `typed` is an order with its amount as the clerk wrote it.
function lineFor(clerk, typed, list, isFromForm) {
  const line = h("li");
  const draw = (request, remark, action) => {
    const amount = parseAmount(request.amount);
    const hasFailed = canBeRetried(request) || request.status === "not_entered";
    line.classList.toggle("failed", hasFailed);
    line.dataset.key = `${request.operation} ${request.ref}`;
    show(
      line,
      h("div", {}, h("strong", {}, describe(request)), " ", column.ref.cell(request)),
      h(
        "div",
        { class: "number" },
        hasAmount(request) && (amount ? money(amount) : request.amount),
      ),
      h(
        "div",
        { class: "outcome" },
        status(request),
        h("span", { class: "detail" }, remark),
        action,
        hasFailed && button("Dismiss", () => line.remove(), { class: "link" }),
      ),
    );
  };
  const correct = () => {
    line.remove();
    list.draft = typed;
    location.hash = "#overview";
    list.onCorrect(typed);
  };
  const run = async () => {
    let mayBeSaved = false;
    try {
      const order = { ...typed, amount: requireAmount(typed.amount) };
      draw({ ...order, status: "not_saved_yet" }, "Keep this page open.");
      const first = await deliver(clerk, order, () => (mayBeSaved = true));
      await follow(clerk, first, (request) => {
        const remark = first.repeat && !mayBeSaved && explainRepeat(request);
        draw(request, remark, canBeRetried(request) ? retryButton(request) : paymentLink(request));
        list.onAnswer();
      });
    } catch (error) {
      const holder = error.details?.request;
      const doubt = mayBeSaved ? " An earlier try may have been saved: look in History." : "";
      draw(
        { ...typed, status: "not_entered" },
        holder ? explainConflict(holder) : sentence(error.message) + doubt,
        holder && canBeRetried(holder)
          ? retryButton({ ...typed, ref: holder.ref, amount: parseAmount(typed.amount) })
          : isFromForm && button("Correct", correct, { class: "link" }),
      );
    }
  };
  run();
  return line;
}

function newList(clerk) {
  const element = h("ul", { class: "entered", "aria-live": "polite" });
  const add = (typed, { isFromForm = false } = {}) => {
    const line = lineFor(clerk, typed, list, isFromForm);
    // A failure stays until it is dealt with, so that none goes unseen.
    for (const [index, old] of [...element.children].entries()) {
      const isRetried = typed.try_again && old.dataset.key === line.dataset.key;
      const isDone = index + 1 >= keptLines && old.querySelector(".committed");
      if (isDone || (isRetried && old.matches(".failed"))) old.remove();
    }
    element.prepend(line);
    element.scrollTop = 0;
    element.scrollIntoView({ block: "nearest" });
  };
  // `draft` is what the entry form holds.
  const list = { element, add, draft: {}, onAnswer() {}, onCorrect(_typed) {} };
  return list;
}

export function enteredBy(clerk) {
  if (!lists.has(clerk)) lists.set(clerk, newList(clerk));
  return lists.get(clerk);
}

// A copy of what the clerk has typed or entered and the wallet has not saved, or null.
export function unsentBy(clerk) {
  const { element, draft } = enteredBy(clerk);
  const lines = [...element.children]
    .filter((line) => line.querySelector(".not_saved_yet"))
    .map((line) => line.cloneNode(true));
  if (draft.ref || draft.amount) {
    lines.push(h("li", {}, `${describe(draft)} ${draft.ref} ${draft.amount}: typed, not entered`));
  }
  return lines.length > 0 ? h("ul", { class: "entered" }, lines) : null;
}
