# EPOCH-37: the draws for a refund come back otherwise

**Fixed** by [replaying duties from the record](../replaying-duties.md). The rest of this file is as of release 0.6.

**Found by** the seeded `RecoveredHistory`, in two of 1,440 fresh histories.

**How it showed.** A wallet draws by itself what it lacks for the refund of a reversed payback. In seed 1021, two such draws of 2.00 came back after a recovery as one of 4.00. In seed 6101 one of 2.00 did not come back, so the borrower had 2.00 less drawn and 2.00 less cash. No clerk's request changed its outcome, and the net debt was the same.

**Cause.** It was not traced, and no fix was tried. These draws are duties, which the wallet works out again from the recovered ledger, so it may be that of [EPOCH-24](EPOCH-24-a-spent-payback-is-repaid-unasked.md).

**Test.** `RecoveredHistory.TheDrawsForARefundComeBackAsTheyWere`, which is expected to fail.
