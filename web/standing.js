// Where a request stands, as a clerk needs to know it. That the ledger committed it is a success
// only if the clerk's own entry did it, and nothing has undone it since.
import { capitalise, when } from "./format.js";

const paymentLabels = {
  awaiting: "Awaits the bank",
  returning: "Being returned",
  accepted: "Accepted",
  returned: "Returned",
};
const undoneLabels = { resumed: "Resumed since", stopped: "Stopped since" };

// The bank's acceptance or return names the payment too, but is a request of its own.
function paymentStatusOf({ operation, payment }) {
  return ["pay", "draw-and-pay"].includes(operation) ? payment?.status : undefined;
}

export function isOpen({ status }) {
  return ["pending", "awaiting_approval"].includes(status);
}

export function awaitsBank(request) {
  return ["awaiting", "returning"].includes(paymentStatusOf(request));
}

// A bank may return, cancel, reverse or write back any of these, however long ago it committed.
export function mayBeUndone({ operation, status, undone }) {
  const isCorrectable = ["pay", "draw-and-pay", "accept", "write-off"].includes(operation);
  return isCorrectable && status === "committed" && (!undone || undone.code === "returning");
}

export function hasFailed(request) {
  return (
    ["refused", "rejected", "conflict", "too_late", "not_entered", "lost"].includes(request.status) ||
    ["returning", "returned"].includes(paymentStatusOf(request)) ||
    Boolean(request.undone)
  );
}

// Another copy's entries name no clerk, but the references of these requests give them away.
function wasUnasked({ entered_by: clerk, operation, ref }) {
  if (clerk === "(wallet)" || ["refund", "return-release"].includes(operation)) return true;
  if (/^(INTEREST|FEE) CREDIT P\d+-\d+ #/.test(ref)) return true;
  return operation === "repay" && /^PAYBACK P\d+-\d+$/.test(ref);
}

// What a member received, or its wallet entered by itself, is no clerk's to try again.
export function canBeRetried(request) {
  const { status, undone, received, tried_again: wasRetried } = request;
  if (received || wasRetried || wasUnasked(request)) return false;
  if (request.may_repay_again) return true;
  return ["refused", "rejected"].includes(status) || Boolean(undone?.may_try_again);
}

// A wallet does not know when another copy's clerk entered a request.
export function earlierEntryOf({ entered_by: clerk, entered_at: time }) {
  return clerk ? `by ${clerk}${time ? ` on ${when(time)}` : ""}` : "elsewhere";
}

export function whyTurnedAway(payment) {
  const change = { stopped: "stopped", over_line: "cut" }[payment?.reason] ?? "stopped or cut";
  return `Its line was ${change} first, so the payment goes back. Do not wire it.`;
}

function detailOf({ operation, undone, reason, receipt, payment, tried_again: wasRetried }) {
  if (operation === "accept" && reason?.code === "no_room") return whyTurnedAway(payment);
  if (operation === "draw-and-pay" && reason?.code === "no_room") {
    return (
      "The amount is more than the unused limit, or than the bank's line would take. " +
      "A line takes nothing beyond its tenor or its expiry, or while it is stopped."
    );
  }
  const setback = undone?.message ?? reason?.message;
  if (!setback) return receipt && `Receipt ${receipt.position}`;
  return wasRetried ? `${setback} It has been tried again since.` : setback;
}

// `kind` is the class that colours the label.
export function standingOf(request) {
  const { status, undone, reason, wire } = request;
  if (request.declined_by) {
    const label = `Being ${request.declined_by === request.entered_by ? "withdrawn" : "rejected"}`;
    return { kind: status, label, detail: `By ${request.declined_by}. It awaits the ledger.` };
  }
  if (request.waits) return { kind: status, label: capitalise(status), detail: request.waits };
  if (request.reversal?.status === "pending") {
    return { kind: "pending", label: "Reversal pending", detail: request.reversal.message };
  }
  const paid = paymentStatusOf(request);
  const detail = detailOf(request);
  const label =
    paymentLabels[paid] ??
    (undone ? (undoneLabels[undone.code] ?? capitalise(undone.code)) : capitalise(status));
  // Only the wallet says who wires an acceptance.
  if (wire && wire.by !== "nobody") {
    if (wire.by !== "you" && (request.repeat || reason)) {
      const entry = request.repeat ? `It was entered ${earlierEntryOf(request)}. ` : "";
      return { kind: "repeat", label: "Already entered", detail: entry + wire.message };
    }
    return { kind: status, label, detail: `${detail}. ${wire.message}` };
  }
  if (wire && status === "committed") {
    return { kind: "undone", label: undone ? label : "Being returned", detail: wire.message };
  }
  if (!request.repeat || hasFailed(request)) {
    return { kind: undone ? "undone" : (paid ?? status), label, detail };
  }
  return {
    kind: "repeat",
    label: "Already entered",
    detail: `It was entered ${earlierEntryOf(request)} (${label.toLowerCase()}), and counts once.`,
  };
}
