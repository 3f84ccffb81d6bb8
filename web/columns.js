// The columns that lists of requests share.
import { h } from "./dom.js";
import { capitalise, money, when } from "./format.js";

export function describe(request) {
  const name = request.operation === "opening" ? "Opening limit" : capitalise(request.operation);
  if (!request.counterparty) return name;
  return `${name} ${request.received ? "from" : "to"} ${request.counterparty}`;
}

// What another contract than the pool adds to a request.
function particulars({ details }) {
  const each = ([name, value]) => `${capitalise(name)}: ${value}`;
  return details && h("div", { class: "detail" }, Object.entries(details).map(each).join(", "));
}

export function status(request) {
  const receipt = request.receipt && `Receipt ${request.receipt.position}`;
  return [
    h("span", { class: `badge ${request.status}` }, capitalise(request.status)),
    h("span", { class: "detail" }, request.reason?.message ?? receipt),
  ];
}

function clerks(request) {
  return request.approved_by
    ? `${request.entered_by}, approved by ${request.approved_by}`
    : request.entered_by;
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
  ref: { title: "Reference", class: "ref", cell: (row) => h("bdi", {}, row.ref) },
  amount: moneyColumn("Amount", (row) => row.amount),
  status: { title: "Status", cell: status },
  clerk: { title: "Entered by", cell: clerks },
};

// What identifies a request's content to the API.
export function contentOf({ operation, ref, amount, counterparty, details }) {
  return { operation, ref, amount, counterparty, details: details ?? undefined };
}
