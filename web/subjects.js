// What a request is about, where it names a payment, a loan or a payback only by an id or a
// reference. An approver must see that too.
import { get, unlessCatchingUp } from "./api.js";
import { answersPayment, wholeSum } from "./columns.js";
import { dueWords, money } from "./format.js";

const paybackNouns = {
  wire: "wire",
  credit: "use of credit",
  wired_back: "wire-back of credit",
  waiver: "waiver",
  interest_waiver: "waiver of interest",
  fee_waiver: "waiver of fees",
};

async function readPayment(id) {
  const { ref, due, clerk_in_doubt } = await get(`/v1/payments/${id}`);
  return { payment: { id, ref, clerk_in_doubt }, subject: due && `${dueWords(due)}.` };
}

// A payback may name a payment whose acceptance is still on its way.
async function readLoan(id) {
  const { ref, amount, due: agreed, status } = await get(`/v1/payments/${id}`);
  const loan = status === "accepted" ? await get(`/v1/loans/${id}`) : { due: agreed };
  const owed = loan.owed ? `, owes ${money(loan.owed)}` : "";
  const due = loan.due ? `is now due on ${loan.due}` : "has no due date";
  return { subject: `The loan ${ref ?? id} is of ${money(amount)}${owed}, and ${due}.` };
}

async function nameLoans(ids) {
  const name = async (id) => (await get(`/v1/payments/${id}`)).ref ?? id;
  const names = await Promise.all(ids.map(name));
  return `the ${ids.length === 1 ? "loan" : "loans"} ${names.join(", ")}`;
}

async function readPayback(ref) {
  const payback = await get("/v1/requests", { operation: "pay", ref });
  const { value_date: day, loan, loans = loan && [loan], cause = "wire" } = payback.details ?? {};
  const whole = wholeSum(payback);
  const target = loans ? await nameLoans(loans) : "the loans that were due first";
  const paid = cause === "wired_back" ? "" : ` for ${target}`;
  const dated = day ? `, with the value date ${day}` : "";
  const subject = `It undoes the whole ${paybackNouns[cause]} of ${money(whole)}${paid}${dated}.`;
  return { whole, subject };
}

function read(request) {
  const { operation, ref, details } = request;
  if (answersPayment(request) || operation === "cancel") return readPayment(ref);
  if (operation === "reverse") return readPayback(ref);
  if (details?.loans) return nameLoans(details.loans).then((all) => ({ subject: `It is for ${all}.` }));
  return details?.loan ? readLoan(details.loan) : Promise.resolve({});
}

function unlessUnknown(error) {
  if (error.code === "not_found") return {};
  throw error;
}

// `known` keeps what was read, for a while. While the ledger is out of reach the id may have to do.
export async function addSubjects(requests, known) {
  const loanLastsMs = 30000;
  let isCurrent = true;
  for (const request of requests) {
    const key = `${request.operation} ${request.ref} ${request.entered_at}`;
    const isOld = request.details?.loan && Date.now() - known.get(key)?.time > loanLastsMs;
    if ((!known.has(key) || isOld) && isCurrent) {
      const found = await unlessCatchingUp(read(request).catch(unlessUnknown));
      if (found) known.set(key, { found, time: Date.now() });
      else isCurrent = false;
    }
    Object.assign(request, known.get(key)?.found);
  }
}
