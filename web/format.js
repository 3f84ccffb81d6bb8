// Amounts stay strings throughout, since a JavaScript number would round large ones.

export function money(amount) {
  const [, sign, whole, cents] = amount.match(/^(-?)(\d+)\.(\d\d)$/);
  return `${sign && "−"}$${BigInt(whole).toLocaleString("en-US")}.${cents}`;
}

export function cents(amount) {
  return BigInt(amount.replace(".", ""));
}

export function sumOf(amounts) {
  const sum = amounts.reduce((before, amount) => before + cents(amount), 0n);
  return `${sum / 100n}.${String(sum % 100n).padStart(2, "0")}`;
}

export function totalOf(requests) {
  return money(sumOf(requests.map(({ amount }) => amount)));
}

const amountShape = /^(\d*|[1-9]\d{0,2}(?:(?:,\d{3})+|(?: \d{3})+|(?:['’]\d{3})+))(?:\.(\d\d?)?)?$/;
// The first that matches says why an amount has another shape.
const amountFaults = [
  { shape: /^$/, why: "The amount is missing." },
  { shape: /^[-+−–(]|-$/, why: "An amount has no sign: the operation gives the direction." },
  { shape: /\p{Sc}/u, why: "The pool takes only dollars." },
  { shape: /[^\d.,'’ ]/, why: "The amount is not a number: write it like 12,500.00." },
  { shape: /,\d\d?$/, why: "Write the cents after a decimal point, not a comma: 12,500.50." },
  { shape: /\.\d{3}/, why: "An amount has at most two decimals. Group thousands with commas: 12,500.00." },
  { shape: /^/, why: "Digits are grouped in threes: write the amount like 12,500.00." },
];

// Only the width of digits and spaces is ignored. NFKC as a whole would read 10² as 102.
function withoutDollars(text) {
  return text
    .replace(/[\uFF01-\uFF5E\p{Zs}]/gu, (wide) => wide.normalize("NFKC"))
    .replace(/^\s*(usd|us\$|\$)?\s*|\s*(usd|\$)?\s*$/gi, "");
}

// What a clerk typed, as the API takes it, or null. The decimal mark is always a point.
export function parseAmount(text) {
  const [number, whole, cents = ""] = withoutDollars(text).match(amountShape) ?? [""];
  if (!/\d/.test(number)) return null;
  return `${whole.replace(/\D/g, "") || "0"}.${cents.padEnd(2, "0")}`;
}

export function requireAmount(text) {
  const amount = parseAmount(text);
  if (amount !== null) return amount;
  throw new Error(amountFaults.find(({ shape }) => shape.test(withoutDollars(text))).why);
}

export function count(number, noun) {
  return `${number.toLocaleString("en-US")}${noun ? ` ${noun}${number === 1 ? "" : "s"}` : ""}`;
}

export function when(time) {
  return new Date(time).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "medium" });
}

// One of the wallet's messages, which may have no full stop. They start in lower case, or with the
// name of a field as a program would write it.
// What the page calls those of the API's fields whose names would not do.
const fieldNames = {
  expect_rows: "expected number of rows",
  expect_total: "expected total",
  different_rows: "field for rows that only look like other requests",
  ref: "reference",
};

export function sentence(message) {
  const plain = message
    .replace(/^`(\w+)`/, (_, name) => `the ${fieldNames[name] ?? name.replaceAll("_", " ")}`)
    .replace(/`(\w+)`/g, (_, name) => fieldNames[name] ?? name.replaceAll("_", " "))
    .replace(/ from 0 to \d{10,}/, "");
  return plain.charAt(0).toUpperCase() + plain.slice(1) + (/[.?]$/.test(plain) ? "" : ".");
}

export function capitalise(word) {
  return word.charAt(0).toUpperCase() + word.slice(1).replace(/[_-]/g, " ");
}

// A mistyped year would make a loan overdue from its first day.
export function hasPassed(day, time = Date.now()) {
  return new Date(`${day}T24:00-12:00`) < new Date(time);
}

export function dueWords(due, time) {
  return `Due ${due}${hasPassed(due, time) ? ", which has already passed" : ""}`;
}

// A browser gives no value for a day that is half typed or does not exist. This stands in for it,
// so that it is never taken for no day.
export const UNREADABLE_DAY = "unreadable";

export function requireDay(day, noun = "day") {
  if (day !== UNREADABLE_DAY) return day;
  throw new Error(`Give the whole ${noun}, and one that exists.`);
}

// The API's period for two days of the clerk's own calendar, both included. Either may be empty.
// Every screen and file takes the end of a day from here, so that their figures agree.
export function periodOf(firstDay, lastDay) {
  for (const day of [firstDay, lastDay]) requireDay(day);
  const isFarOff = (day) => day && !(parseInt(day, 10) > 1970 && parseInt(day, 10) < 3000);
  if ([firstDay, lastDay].some(isFarOff)) throw new Error("Give each day a year from 1971 to 2999.");
  if (firstDay && lastDay && firstDay > lastDay) throw new Error("The first day is after the last.");
  const midnight = (day, daysLater) => {
    if (!day) return undefined;
    // The days are added first, since a day on which the clocks go forward may have no midnight.
    const date = new Date(`${day}T00:00Z`);
    date.setUTCDate(date.getUTCDate() + daysLater);
    return new Date(date.toISOString().replace("Z", "")).toISOString();
  };
  return { from: midnight(firstDay, 0), until: midnight(lastDay, 1) };
}
