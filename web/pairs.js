// A draw and its payment are two requests, which the page shows, decides and tries again as one.
import { get } from "./api.js";
import { hasFailed } from "./standing.js";

// After a failed draw it is pending until the payment has been withdrawn, since only then can both
// be tried again. Rejecting the payment withdraws the draw, and the rejection names its approver.
function standsAsPayment(draw, pay) {
  if (draw.status === "committed") return true;
  if (draw.declined_by) return false;
  if (draw.status === "pending") return pay.status === "awaiting_approval" || !!pay.declined_by;
  const isRejected = draw.reason?.code === "withdrawn" && pay.reason?.code === "rejected";
  return hasFailed(draw) && (pay.status === "pending" || isRejected);
}

// `pay` may be missing.
export function asOne(draw, pay, counterparty) {
  const parts = pay ? [draw, pay] : [draw];
  // A row in conflict has none.
  const receipts = parts.flatMap(({ receipt }) => (receipt ? [receipt.position] : []));
  return {
    ...(pay && standsAsPayment(draw, pay) ? pay : draw),
    operation: "draw-and-pay",
    counterparty: pay?.counterparty ?? counterparty,
    repeat: parts.every(({ repeat }) => repeat),
    isDrawn: draw.status === "committed",
    lastReceipt: receipts.length > 0 ? Math.max(...receipts) : undefined,
    parts,
  };
}

// The requests that a row of a list stands for.
export function partsOf(row) {
  return row.parts ?? [row];
}

// A page of the history, in which the halves of each draw-and-pay say so.
export async function historyWithPairs(query, unwanted) {
  const page = await get("/v1/history", query, unwanted);
  const withPair = (entry) => ({ ...entry, ...page.for_you[entry.sequence], wire: undefined });
  return { ...page, entries: page.entries.map(withPair) };
}

function keyOf({ pair, ref }) {
  return pair && !pair.drawn ? `${pair.attempt} ${ref}` : undefined;
}

// Once the draw has committed, each half has an outcome of its own and keeps its row. Until then a
// half is shown as the whole even if the list lacks the other, unless `onlyWhole` is set.
export function withPairsJoined(rows, { onlyWhole = false } = {}) {
  const halves = new Map();
  for (const row of rows.filter(keyOf)) {
    halves.set(keyOf(row), { ...halves.get(keyOf(row)), [row.operation]: row });
  }
  return rows.flatMap((row) => {
    const { draw, pay } = halves.get(keyOf(row)) ?? {};
    if (!keyOf(row) || draw?.status === "committed" || (onlyWhole && !(draw && pay))) return [row];
    if (row !== (draw ?? pay)) return [];
    return [asOne(row, draw && pay, row.pair.counterparty)];
  });
}
