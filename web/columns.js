// The words, columns and figures that screens share.
import { h } from "./dom.js";
import { capitalise, hasPassed, money, sumOf, when } from "./format.js";
import { standingOf } from "./standing.js";

// What comes before the counterparty's name: in the party's own request, and in one that it received.
const phrases = {
  accept: ["Accept payment from", "Payment accepted by"],
  return: ["Return payment to", "Payment returned by"],
  "return-release": ["Return release to", "Release returned by"],
  stop: ["Stop the line of", "Line stopped by"],
  resume: ["Resume the line of", "Line resumed by"],
  cut: ["Cut the line of", "Line cut by"],
  "write-off": ["Write off debt of", "Debt written off by"],
  terms: ["Set terms for", "Terms set by"],
  extend: ["Extend a loan of", "Loan extended by"],
  reprice: ["Reprice loans of", "Loans repriced by"],
  reverse: ["Reverse payback to", "Payback reversed by"],
  cancel: ["Cancel acceptance for", "Acceptance cancelled by"],
  "write-back": ["Write back debt of", "Debt written back by"],
};

// A payback for which no wire came. While it is open, the name of its sum says why.
const causes = {
  credit: ["from_credit", "Apply the credit of", "Credit applied by"],
  wired_back: ["wired_back", "Wire back the credit of", "Credit wired back by"],
  waiver: ["waived", "Waive debt of", "Debt waived by"],
  interest_waiver: ["waived_interest", "Waive interest of", "Interest waived by"],
  fee_waiver: ["waived_fees", "Waive fees of", "Fees waived by"],
};

export function nameOfSum(details) {
  return ["wired", ...Object.values(causes).map(([sum]) => sum)].find((name) => details?.[name]);
}

function phrasesOf({ operation, details }) {
  if (details?.opening) return ["Open a loan of", "Loan opened by"];
  const isIts = ([cause, [sum]]) => details?.cause === cause || details?.[sum];
  return Object.entries(causes).find(isIts)?.[1].slice(1) ?? phrases[operation];
}

export function hasAmount({ operation }) {
  return !["stop", "resume", "terms", "extend", "reprice"].includes(operation);
}

export function answersPayment({ operation }) {
  return ["accept", "return"].includes(operation);
}

export function describe(request) {
  const name = request.operation === "opening" ? "Opening limit" : capitalise(request.operation);
  if (!request.counterparty) return name;
  const [own, received] = phrasesOf(request) ?? [`${name} to`, `${name} from`];
  return `${request.received ? received : own} ${request.counterparty}`;
}

// A payback's amount is only its principal, and a clerk knows it by all that was wired.
export function wholeSum({ operation, amount, details }) {
  if (nameOfSum(details)) return details[nameOfSum(details)];
  const surplus = operation !== "reverse" && details?.surplus;
  const charges = [details?.interest, details?.fees, surplus].filter((charge) => charge);
  return charges.length === 0 ? amount : sumOf([amount, ...charges]);
}

export function particulars(request) {
  const { amount, details, subject } = request;
  const each = ([name, value]) => `${capitalise(name)}: ${value ?? "none"}`;
  const isSplit = amount && !nameOfSum(details) && wholeSum(request) !== amount;
  const all = { ...details, ...(isSplit && { principal: amount }) };
  const isLate = details?.due && hasPassed(details.due, request.entered_at ?? request.time);
  return [
    details && h("div", { class: "detail" }, Object.entries(all).map(each).join(", ")),
    isLate && h("div", { class: "notice" }, "Its due date had already passed."),
    subject && h("div", { class: "detail" }, subject),
  ];
}

// A failure says nothing of an earlier try under its reference, which may stand.
function otherTries({ tries = [], receipt }) {
  const others = tries.filter((one) => one.receipt?.position !== receipt?.position);
  const line = (one) => {
    const { label, detail } = standingOf(one);
    const sum = hasAmount(one) ? `, for ${money(wholeSum(one))}` : "";
    return h("div", { class: "detail" }, `Try ${one.try}${sum}: ${label}. ${detail ?? ""}`);
  };
  return others.length > 0 && h("div", { class: "tries" }, others.map(line));
}

export function status(request) {
  const { kind, label, detail } = standingOf(request);
  return [
    h("span", { class: `badge ${kind}` }, label),
    h("span", { class: "detail" }, detail),
    otherTries(request),
  ];
}

function clerks(request) {
  return request.approved_by
    ? `${request.entered_by}, approved by ${request.approved_by}`
    : request.entered_by;
}

// A payment and its answers go by the payer's reference.
export function refOf({ ref, payment }) {
  return payment?.ref ?? ref;
}

function reference(row) {
  return [h("bdi", {}, refOf(row)), row.payment && h("div", { class: "detail" }, row.payment.id)];
}

export function moneyColumn(title, amountOf) {
  return { title, class: "number", cell: (row) => amountOf(row) && money(amountOf(row)) };
}

export const column = {
  row: { title: "Row", class: "narrow", cell: (row) => String(row.row) },
  time: { title: "Time", class: "time", cell: (row) => when(row.time ?? row.entered_at) },
  operation: {
    title: "Request",
    class: "words",
    cell: (row) => [describe(row), particulars(row)],
  },
  ref: { title: "Reference", class: "ref", cell: reference },
  amount: moneyColumn("Amount", (row) => hasAmount(row) && (row.whole ?? wholeSum(row))),
  status: { title: "Status", cell: status },
  clerk: { title: "Entered by", cell: clerks },
};

export function tile(id, label, amount, remark) {
  return h(
    "div",
    { class: "card tile", id },
    h("dt", {}, label),
    h("dd", {}, amount ? money(amount) : "…"),
    h("dd", { class: "hint" }, remark),
  );
}

// Those of the named amounts that `holder` has.
export function figures(holder, names) {
  const figure = (name) =>
    holder[name] && [h("dt", {}, capitalise(name)), h("dd", {}, money(holder[name]))];
  return h("dl", { class: "figures" }, names.map(figure));
}

// What identifies a request's content to the API.
export function contentOf({ operation, ref, amount, counterparty, details }) {
  return { operation, ref, amount, counterparty, details: details ?? undefined };
}
