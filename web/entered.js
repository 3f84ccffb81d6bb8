// What a clerk entered on this page, each followed to its final answer. A list outlasts changes
// of screen, and rests while its clerk is signed out.
import { call, get, isSignedInAs, pause } from "./api.js";
import { column, contentOf, describe, status } from "./columns.js";
import { button, h, show } from "./dom.js";
import { capitalise, money } from "./format.js";

const keptLines = 3;
const lists = new Map();
let undelivered = 0;

// The wallet finishes whatever it has taken, so only what it has not confirmed needs this page.
addEventListener("beforeunload", (event) => undelivered > 0 && event.preventDefault());

// Sending an order twice enters it once, so it is sent until the wallet answers.
async function deliver(clerk, order, onDelay) {
  ++undelivered;
  try {
    for (; ; await pause(1000)) {
      try {
        if (isSignedInAs(clerk)) return await call("POST", "/v1/requests?wait=2", order);
      } catch (error) {
        if (!error.passes) throw error;
        onDelay();
      }
    }
  } finally {
    --undelivered;
  }
}

async function follow(clerk, request, onState) {
  const { operation, ref } = request;
  onState(request);
  while (["pending", "awaiting_approval"].includes(request.status)) {
    await pause(request.status === "pending" ? 500 : 2000);
    if (document.hidden || !isSignedInAs(clerk)) continue;
    const newer = await get("/v1/requests", { operation, ref }).catch(() => request);
    if (newer.status !== request.status) onState(newer);
    request = newer;
  }
}

function explain(error) {
  const holder = error.details.request;
  if (!holder) return capitalise(error.message);
  return `This reference is taken: ${describe(holder)} ${money(holder.amount)}.`;
}

function lineFor(clerk, order, onAnswer) {
  const line = h("li");
  const draw = (request, remark) => {
    const again = () => run({ ...contentOf(request), try_again: true });
    show(
      line,
      h("div", {}, h("strong", {}, describe(request)), " ", column.ref.cell(request)),
      h("div", { class: "number" }, money(request.amount)),
      h(
        "div",
        { class: "outcome" },
        status(request),
        h("span", { class: "detail" }, remark),
        request.status === "refused" && button("Try again", again, { class: "link" }),
      ),
    );
  };
  const run = async (sent) => {
    const pending = { ...sent, status: "pending" };
    draw(pending);
    try {
      const first = await deliver(clerk, sent, () => draw(pending, "Keep this page open."));
      await follow(clerk, first, (request) => {
        draw(request, first.repeat && "Entered before, so it counts once.");
        onAnswer();
      });
    } catch (error) {
      draw({ ...sent, status: "not_entered" }, explain(error));
    }
  };
  run(order);
  return line;
}

function newList(clerk) {
  const element = h("ul", { class: "entered", "aria-live": "polite" });
  const add = (order) => {
    element.prepend(lineFor(clerk, order, () => list.onAnswer()));
    // Only committed lines are dropped, so that no other answer goes unseen.
    for (const line of [...element.children].slice(keptLines)) {
      if (line.querySelector(".committed")) line.remove();
    }
  };
  const list = { element, add, onAnswer() {} };
  return list;
}

export function enteredBy(clerk) {
  if (!lists.has(clerk)) lists.set(clerk, newList(clerk));
  return lists.get(clerk);
}
