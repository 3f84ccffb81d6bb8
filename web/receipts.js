// The requests of one receipt take effect at one moment, so the ledger's order among them means
// nothing, and neither does a balance between two of them.

// For entries that were read with `by=receipt`, the newest first. Those of a receipt come in the
// order in which they were entered, and only the newest that committed keeps the balances.
export function byReceipt(entries) {
  const receipts = new Map();
  for (const entry of entries) {
    const { position } = entry.receipt;
    if (!receipts.has(position)) receipts.set(position, []);
    receipts.get(position).push(entry);
  }
  return [...receipts.values()].flatMap((together) => {
    together.sort((one, other) => (other.entered_at ?? "").localeCompare(one.entered_at ?? ""));
    const last = together.find(({ status }) => status === "committed");
    return together.map((entry) => {
      const isWithLast = entry !== last && entry.status === "committed";
      return entry === last ? entry : { ...entry, balances: undefined, isWithLast };
    });
  });
}
