# REC-9: after a restore, a pair that had failed since the backup was two rows

**Found by** the trial of the record of requests.

**How it showed.** Try again on the draw's row drew 600,000.00 with no payment.

**Cause.** The pair was saved only in the store that was lost.

**Fix.** That of [MONEY-4](MONEY-4-a-pair-that-failed-under-0.3.md), which knows a failed pair by its halves.

**Tests.** `PairedAtTwoCopies.AFailedPairIsOneThingAtTheCopyThatDidNotEnterIt`. A restored wallet knows such a pair as that copy does.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails if `pair_of` knows only saved pairs.
