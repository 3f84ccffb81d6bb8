# EPOCH-36: a lost reversal holds up its line

**Fixed. Found by** the tester of the fix of [EPOCH-21](EPOCH-21-a-lost-repayment-spends-other-cash.md), which caused the first form.

**How it showed.** A recovery lost a cut, its release and a reversal. The borrower confirmed first, and drew the room that the cut had taken. Both had then confirmed, but the reversal and every new wire on that line stayed `pending`. They would have for a day.

A second form showed only in the seeded `RecoveredHistory`, with seed 16011. A refund had spent the cash of a later payback, which was then reversed too. That reversal came back ahead of the refund, and the cash was kept for it. The line was over its limit, so neither refund could draw, and a confirmed payback waited behind them.

**Cause.** A lost reversal waited for every release before it, even one that it made no difference to and that could no longer come. It did not wait for the refunds before it.

**Fix.** It waits for a release only if that fits the line now and would not after it. It goes in a wave of its own if the wave changes the line, so that this is judged by a seal. It also waits for the refunds before it, as a payback does.

**What failed.** Letting a refund that cannot draw spend another refund's cash cured seed 16011, but broke seed 6725.

**Cost.** A bank cannot see whether its borrower has used the room. So a lost request still waits for up to a day if it does need a release or a refund that now lacks room. That is [BOOK-32](BOOK-32-a-line-waits-for-a-release-with-no-room.md).

**Tests.** `Replaying.AReversalWaitsForNoReleaseThatItLeavesDue` and `RecoveredHistory.ARefundStillSpendsAPaybackThatWasReversedAfterIt`. The first, and the second's seed, failed before.

**The tester of the fix** ran the first form once on the real programs. The reversal and a new wire committed within seconds of the confirmations. The second form was not staged.
