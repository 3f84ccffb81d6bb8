// Getting a clerk's orders to the wallet, in the order of entry, and reading what became of them.
// An order makes a list of requests, its parts: a draw and its payment, or else just one.
import { call, get, isSignedInAs, newestEntry, pause } from "./api.js";
import { isOpen } from "./standing.js";

const queues = new Map(); // By clerk: a promise that settles once the last order has an answer.
let undelivered = 0;

// The wallet finishes whatever it has taken, so only what it has not confirmed needs this page.
addEventListener("beforeunload", (event) => undelivered > 0 && event.preventDefault());

async function find(operation, ref, wait = 0) {
  try {
    return await get("/v1/requests", { operation, ref, wait });
  } catch (error) {
    if (error.code === "conflict") return { ...error.details.request, status: "conflict" };
    if (error.code !== "not_found") throw error;
    return null;
  }
}

async function send(order) {
  const { operation, ...content } = order;
  if (operation !== "draw-and-pay") return [await call("POST", "/v1/requests", order)];
  const { draw, pay } = await call("POST", "/v1/draw-and-pay", content);
  return pay ? [draw, pay] : [draw];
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
  const operations = order.operation === "draw-and-pay" ? ["draw", "pay"] : [order.operation];
  let before;
  let mayBeSaved = false;
  const isOwnTry = (part, index) =>
    mayBeSaved && part.entered_by === clerk && part.entered_at !== before[index]?.entered_at;
  for (; ; await pause(1000)) {
    let isSent = false;
    try {
      if (!isSignedInAs(clerk)) continue;
      order = await withRetryBound(order);
      before ??= await Promise.all(operations.map((operation) => find(operation, order.ref)));
      if (!isSignedInAs(clerk)) continue;
      isSent = true;
      const parts = await send(order);
      return parts.map((part, at) => ({ ...part, repeat: part.repeat && !isOwnTry(part, at) }));
    } catch (error) {
      if (!error.passes) throw Object.assign(error, { mayBeSaved });
      mayBeSaved ||= isSent;
      onTrouble(error);
    }
  }
}

// Gives the order's parts, or throws why it was not entered. A repayment must not overtake its
// draw, so an order waits until the clerk's earlier ones have been answered.
export function deliver(clerk, order, onTrouble) {
  ++undelivered;
  const earlier = queues.get(clerk) ?? Promise.resolve();
  const answer = earlier.then(() => sendUntilAnswered(clerk, order, onTrouble));
  const settle = () => --undelivered;
  queues.set(clerk, answer.then(settle, settle));
  return answer;
}

// The wallet had saved this part, so only a restore can have made it forget.
function lost(part) {
  const message = "The wallet was restored, and no longer has this. Enter it again: it counts once.";
  return { ...part, status: "lost", reason: { message } };
}

// If a colleague has tried a part again meanwhile, the newer answer is not this clerk's.
export async function readAgain(parts) {
  const newer = [];
  for (const part of parts) {
    const isFirstOpen = part === parts.find(({ status }) => status === "pending");
    const found = await find(part.operation, part.ref, isFirstOpen ? 10 : 0);
    // The backup may end with an earlier round, which was over before this one began.
    const isKept = found && !(isOpen(part) && found.entered_at < part.entered_at);
    const now = isKept ? found : lost(part);
    // A restore may forget who entered it and when, but a receipt is for good.
    const hasSameReceipt = part.receipt && part.receipt.position === now.receipt?.position;
    const isSame = hasSameReceipt || now.entered_at === part.entered_at;
    newer.push({ ...now, repeat: part.repeat || !isSame });
  }
  return newer;
}
