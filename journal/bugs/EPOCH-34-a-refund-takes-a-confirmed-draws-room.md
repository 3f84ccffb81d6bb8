# EPOCH-34: after a recovery, a refund takes the room of a confirmed draw

**Fixed. Found by** the tester of the fix of [EPOCH-21](EPOCH-21-a-lost-repayment-spends-other-cash.md), which caused it.

**How it showed.** A bank reversed a payback of 300.00 and cut the line. The borrower's wallet released the cut, and a clerk drew all but 100.00 of the room before the refund was made. A recovery lost all that. Afterwards the refund went first, and the confirmed draw was refused.
Under random load this refused an invoice that its bank had accepted, in one recovery of two.

**Cause.** The wallet took all that had come before a lost duty to have been acted on by then. But a refund takes two turns of the timer, since the payback's repayment is withdrawn first, so a release can pass it. The fix of EPOCH-21 then made lost draws and payments wait for such a refund.

**Fix.** A refund goes ahead of a lost request only if it, or a draw for it, had committed before that request. `Engine::is_premature` looks that up among the losses.

**Cost.** Any other refund waits until the lost requests that had come before it are back.

A release can also become due earlier than before, if a later grant comes back early. No run has shown that to refuse anything, but see [BOOK-32](BOOK-32-a-line-waits-for-a-release-with-no-room.md).

**Test.** `ReplayedRepayments.ARefundThatHadNotBeenMadeLeavesADrawItsRoom` failed before.

**The tester of the fix** ran the first tester's case once on the real programs. The confirmed draw committed again, and the balances were those from before the recovery.
