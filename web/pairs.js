// The ledger has a draw-and-pay as a draw and a payment. The page shows it as one request.

// Its payment stands for the whole, and so does its draw if that has failed.
export function asWhole(request) {
  const { operation, status, pair } = request;
  if (!pair || (operation === "draw" && status === "committed")) return request;
  const { counterparty, details = request.details } = pair;
  return { ...request, operation: "draw-and-pay", counterparty, details };
}

// Whether it records a request. When a payback is reversed, the wallet also closes the reference under
// which it would have repaid with that cash. Nobody entered that, and it moves nothing.
export function isARequest({ reason }) {
  return reason?.code !== "closed";
}

// For entries of the history, which a filter or the end of a page may have left with one half.
export function withPairsJoined(entries) {
  const keyOf = ({ pair, ref }, operation) => pair && `${operation} ${pair.attempt} ${ref}`;
  const halves = new Map(entries.map((entry) => [keyOf(entry, entry.operation), entry]));
  const standsForIt = (entry) => {
    const [draw, pay] = ["draw", "pay"].map((operation) => halves.get(keyOf(entry, operation)));
    return entry === (draw && draw.status !== "committed" ? draw : (pay ?? draw));
  };
  return entries.filter((entry) => isARequest(entry) && (!entry.pair || standsForIt(entry))).map(asWhole);
}
