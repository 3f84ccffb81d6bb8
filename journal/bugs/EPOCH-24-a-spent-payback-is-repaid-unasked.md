# EPOCH-24: after a recovery, a payback that had been spent is repaid unasked

**Fixed** by [replaying duties from the record](../replaying-duties.md). The rest of this file is as of release 0.6.

**Found by** the seeded `RecoveredHistory`, during the fix of [EPOCH-21](EPOCH-21-a-lost-repayment-spends-other-cash.md).

**How it showed.** A borrower had `repay-unasked` on. A clerk spent a payback's cash in the few seconds before the wallet would have repaid it. A recovery lost both. Afterwards the wallet repaid that payback from other cash, so the borrower had that much less drawn and less cash. Its net debt was the same, and every request had its old outcome. In other histories a refund drew that much again, so that only the history differed. Three fresh histories of 1,600 showed one or the other (seeds 30360, 30563 and 31447).
On the real programs, with busy clerks and reversals, three recoveries of three did, by 24.05 to 984.24. Once that gave a waiting cut its room.

**Cause.** Two seeds were read closely. Which cash a request had spent is not on the ledger, and the wallet works it out again.

- In seed 20316 a refund had come between the payback and the clerk's repayment. The wallet takes all that came before a lost duty to have been acted on, so it repaid the payback first.
- In seed 6533 a later draw came back ahead of the payment or with it, so the payment counted as spending the draw's cash.

**What failed.** Keeping a lost draw behind a payment that waits did not cure seed 6533, probably since the two then share a transaction.

**A fix to try.** A payback that comes back could be repaid only by its own lost repayment, unless it had been unspent at the end of the lost history. The wallet would have to save that before it turns back.
A simpler rule would have covered the three cases that were traced: a payback is not repaid anew if a later one has a lost unasked repayment.

**Test.** `RecoveredHistory.APaybackThatHadBeenSpentIsNotRepaidUnasked`, which is expected to fail.
