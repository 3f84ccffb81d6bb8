// Amounts stay strings throughout, since a JavaScript number would round large ones.

export function money(amount) {
  const [, sign, whole, cents] = amount.match(/^(-?)(\d+)\.(\d\d)$/);
  return `${sign && "−"}$${BigInt(whole).toLocaleString("en-US")}.${cents}`;
}

// What a clerk typed, as the API takes it, or null. Commas must group thousands.
export function parseAmount(text) {
  const match = text
    .normalize("NFKC")
    .trim()
    .match(/^\$? *(\d+|[1-9]\d{0,2}(?:,\d{3})+)(?:\.(\d\d?))?$/);
  return match && `${match[1].replaceAll(",", "")}.${(match[2] ?? "").padEnd(2, "0")}`;
}

export function requireAmount(text) {
  const amount = parseAmount(text);
  if (amount === null) throw new Error("Write the amount like 12,500.00, with a decimal point.");
  return amount;
}

export function count(number, noun) {
  return `${number.toLocaleString("en-US")}${noun ? ` ${noun}${number === 1 ? "" : "s"}` : ""}`;
}

export function when(time) {
  return new Date(time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "medium" });
}

export function capitalise(word) {
  return word.charAt(0).toUpperCase() + word.slice(1).replaceAll("_", " ");
}

// The API's period for two days of the clerk's own calendar, both included. Either may be empty.
export function periodOf(firstDay, lastDay) {
  const midnight = (day, daysLater) => {
    if (!day) return undefined;
    const time = new Date(`${day}T00:00`);
    time.setDate(time.getDate() + daysLater);
    return time.toISOString();
  };
  return { from: midnight(firstDay, 0), until: midnight(lastDay, 1) };
}
