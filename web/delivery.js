// Getting a clerk's orders to the wallet, in the order of entry, and reading what became of them.
import { call, currentSession, get, isSignedInAs, newestEntry, pause } from "./api.js";
import { isOpen } from "./standing.js";

const queues = new Map(); // By clerk: a promise that settles once the last order has an answer.
let undelivered = 0;

// The wallet finishes whatever it has taken, so only what it has not confirmed needs this page.
addEventListener("beforeunload", (event) => undelivered > 0 && event.preventDefault());

async function find(operation, ref, wait = 0) {
  try {
    return { ...(await get("/v1/requests", { operation, ref, wait })), operation };
  } catch (error) {
    if (error.code === "conflict") return { ...error.details.request, status: "conflict" };
    if (error.code !== "not_found") throw error;
    return null;
  }
}

async function send(order) {
  const { operation, ...content } = order;
  if (operation !== "draw-and-pay") return call("POST", "/v1/requests", order);
  const { draw, pay } = await call("POST", "/v1/draw-and-pay", content);
  if (pay) return { ...pay, operation };
  // A draw by itself has failed under this reference, so no payment was entered.
  throw Object.assign(new Error(), { code: "conflict", details: { request: draw } });
}

// A retry must name the answer that it follows, or sending it twice would ask afresh twice. Where
// the clerk saw no receipt, that is the wallet's newest answer, if it has given any.
async function withRetryBound(order) {
  if (!order.try_again || (order.after_receipt ?? null) !== null) return order;
  const { position } = await newestEntry();
  return { ...order, try_again: position !== undefined, after_receipt: position };
}

// Sending an order twice enters it once, so it is sent until the wallet answers. After a lost
// answer the wallet calls it a repeat, though it may be new. What the wallet held before the first
// try tells the two apart.
async function sendUntilAnswered(clerk, order, onTrouble) {
  let before;
  let mayBeSaved = false;
  const isOwnTry = (request, name) =>
    mayBeSaved && request.entered_by === name && request.entered_at !== before?.entered_at;
  for (; ; await pause(1000)) {
    let isSent = false;
    try {
      if (!isSignedInAs(clerk)) continue;
      order = await withRetryBound(order);
      if (before === undefined) before = await find(order.operation, order.ref);
      if (!isSignedInAs(clerk)) continue;
      const { name } = currentSession();
      isSent = true;
      const request = await send(order);
      return { ...request, repeat: request.repeat && !isOwnTry(request, name) };
    } catch (error) {
      if (!error.passes) throw Object.assign(error, { mayBeSaved });
      mayBeSaved ||= isSent;
      onTrouble(error);
    }
  }
}

// Gives the order's request, or throws why it was not entered. A repayment must not overtake its
// draw, so an order waits until the clerk's earlier ones have been answered.
export function deliver(clerk, order, onTrouble) {
  ++undelivered;
  const earlier = queues.get(clerk) ?? Promise.resolve();
  const answer = earlier.then(() => sendUntilAnswered(clerk, order, onTrouble));
  const settle = () => --undelivered;
  queues.set(clerk, answer.then(settle, settle));
  return answer;
}

// The wallet had saved this request, so only a restore can have made it forget.
function lost(request) {
  const message = "The wallet was restored, and no longer has this. Enter it again: it counts once.";
  return { ...request, status: "lost", reason: { message } };
}

// If a colleague has tried it again meanwhile, the newer answer is not this clerk's.
export async function readAgain(request) {
  const found = await find(request.operation, request.ref, request.status === "pending" ? 10 : 0);
  // The backup may end with an earlier round, which was over before this one began.
  const isKept = found && !(isOpen(request) && found.entered_at < request.entered_at);
  const now = isKept ? found : lost(request);
  // A restore may forget who entered it and when, but a receipt is for good.
  const hasSameReceipt = request.receipt && request.receipt.position === now.receipt?.position;
  const isSame = hasSameReceipt || now.entered_at === request.entered_at;
  return { ...now, repeat: request.repeat || !isSame };
}
