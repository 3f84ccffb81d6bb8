// One invoice, from its draw to its repayment, through the client that swagger-typescript-api makes.
// The arguments are the address and the token of the borrower's wallet, and then of the bank's.
import { strict as assert } from "node:assert";
import { setTimeout as pause } from "node:timers/promises";
import { Api, ErrorAnswer } from "./swagger";

function connect(address: string, token: string) {
  const headers = { Authorization: `Bearer ${token}` };
  return new Api({ baseUrl: `https://${address}`, baseApiParams: { headers } }).v1;
}

async function until<T>(find: () => Promise<T | undefined>): Promise<T> {
  for (; ; await pause(100)) {
    const found = await find();
    if (found) return found;
  }
}

async function main(): Promise<void> {
  const borrower = connect(process.argv[2], process.argv[3]);
  const bank = connect(process.argv[4], process.argv[5]);
  const wait = { wait: 60 };
  const day = (later: number) => new Date(Date.now() + later * 86_400_000).toISOString().slice(0, 10);
  const [paidOut, today, due] = [day(-30), day(0), day(60)];

  const counterparty = "exporter-0001";
  await bank.enterRequest({ operation: "terms", ref: "T-1", counterparty, details: { rate: "6.5" } }, wait);
  await until(async () => (await borrower.listLines()).data.borrowed.find((line) => line.terms));

  const invoice = { operation: "draw-and-pay", ref: "INV-7", counterparty: "bank-01", details: { due } } as const;
  const { data: asked } = await borrower.enterRequest({ ...invoice, amount: "10000.00" }, wait);
  assert.deepEqual([asked.status, asked.details?.due], ["committed", due]);
  await assert.rejects(
    borrower.enterRequest({ ...invoice, amount: "1.00" }),
    ({ error }: { error: ErrorAnswer }) => error.error.code === "conflict",
  );

  const payment = await until(async () => (await bank.listPayments({ status: "awaiting" })).data.payments[0]);
  const { data: accepted } = await bank.acceptPayments({ ids: [payment.id], value_date: paidOut }, wait);
  assert.equal(accepted.requests[0].wire?.by, "you");

  const details = { invoice: "INV-7", wired: "10054.17", value_date: today };
  const { data: payback } = await bank.enterRequest({ operation: "pay", ref: "W-1", counterparty, details }, wait);
  assert.deepEqual([payback.amount, payback.details?.interest], ["10000.00", "54.17"]);

  await until(async () => (await borrower.listLoans({ status: "repaid" })).data.loans[0]);
  const { data: repaid } = await borrower.enterRequest({ operation: "repay", ref: "INV-7", amount: "10000.00" }, wait);
  console.log(repaid.status);

  // The types refuse what the wallet would.
  const slips = () => {
    // @ts-expect-error
    borrower.enterRequest({ operation: "borrow", ref: "A" });
    // @ts-expect-error
    borrower.enterRequest({ operation: "draw", ref: "A", amount: 5 });
    // @ts-expect-error
    borrower.enterRequest({ operation: "pay", ref: "A", details: { due_date: due } });
  };
  void slips;
}

main();
