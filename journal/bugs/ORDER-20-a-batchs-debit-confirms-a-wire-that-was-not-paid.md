# ORDER-20: a batch's debit confirms a wire that was not paid

**Found by** the tester of the second fixes. The fix of [ORDER-8](ORDER-8-one-rejection-unsettled-its-whole-batch.md) brought it, and release 0.7 does not have it.

**How it showed.** Have the hub take A and B of 1,000.00 each, and C of 4,000.00, in one file. Read a report with `BLCK` for A, and then one with `ACSC`, which says that A is paid. Read a debit of 5,000.00 that names only the batch. B and C became `confirmed`, and A stayed `unknown`. The bank's `RJCT` for B, read next, left B `confirmed` with no `attention`, and only its entry waited as `gainsaid`. Without the `BLCK`, and on 0.7, the debit confirms nothing. An administrator mends B with `not_wired`.

**Promise.** A batch's debit confirms only if it is the sum without what the bank has refused.

**Cause, from reading.** Any unclear status of a transfer sets `Order::was_refused`, and only sending it again clears that. So `absence_of` leaves A out of the sum though the bank has since reported it as paid. It does not look at whether an administrator has found it wired either.

**Fix.** An order that is confirmed, or said to be paid, never counts as absent from its batch's debit. The debit then waits for a clerk. A refusal that the bank has not taken back still counts, as in ORDER-8.

**Test.** `BatchDebits.ATransferThatWasBlockedAndThenPaidIsNotLeftOutOfTheSum` fails without the fix.

**The tester of the last fixes** found three more orders of statuses with the same end: `BLCK` and then `ACSP`, `ACSC` and then `BLCK`, and `RJCT` and then `ACSC`. Release 0.7 has only the third. Progress of the transfer itself now ends its refusal, a refusal does not count after a payment, and a payment outranks a plain rejection. The three cases of `ContradictedRefusals` fail without that.
