# REPLAY-1: commits came back from a recovery as refusals

**Found by** the tester of the record of requests (a lost thaw and a lost raise), and by the tester of readers (a long payback).

**How it showed.** A recovery lost a `reopen` and a draw-and-pay of 9,000.00 that the bank had been told to wire. The firm confirmed before the banks passed the act again. The draw was refused as `frozen` for good, and nothing was listed. A grant behind a lost raise was refused with `no_room`. A payback for sixteen invoices was withdrawn, so its borrower owed 192,136.00 again.

**Causes.**

1. `RequestReplay::take_turn` waited only for other members' transfers. With none awaited, it let the judge refuse the step. An exporter's wallet does not record the banks' acts, so it cannot know that one is missing.
2. Even a step that passed its trial could be refused, if a freeze came before its commit.
3. An id from after a recovery takes six bytes. The check at entry measured the payback again with those, and found it too long for a scan row.

**The fix.** What had committed is never refused.

- Such a step waits for whatever it lacks until patience ends, and `waits` in its view says why. It is then dropped and listed. `GET /v1/recovery` shows those drops by default until somebody confirms them, but they do not stop the wallet.
- The judge gives no verdict where it would refuse such a step. The replay sees a wave with no transaction under way, takes it back and tries it again later.
- The payback keeps every name and share, and goes in an attachment. An id changes only if its payment was lost, so the borrower sends to that bank again, and says there that it listens.

**Options that lost.** These were reasoned about, and not built.

| Option | Why not |
| --- | --- |
| Wait only if a lost act is listed | Exporters list none, and a freeze may be passed again before an earlier draw |
| End a step that is given up as `withdrawn` | A program would read `rejected` for what it had seen commit. `dropped` already means that it may be entered again |
| Sort or trim a payback's names | A correction books the payback again by its names, and a repeat of the call would be a conflict |
| Split the payback | Its reference is what a reversal names |

**Cost.** A step that nothing will mend waits a day, and so do new requests that need its room or its loans. A borrower on the full feed whose requests to a bank were asked again reads all detail files until its next request to that bank.

**Still open.** An auction has no trial, so a lost bid whose auction has closed is refused, though it is now listed. A borrower of release 0.7 does not start to listen. Its bank then leaves out the payback's shares, and if the names alone are too long, the payback waits a day and is listed.

**Tests.** `tests/recoveries/lost_acts_test.cpp`, and `recovery_sim --acts`. Two stories of `replay_test.cpp` expected a refusal and a withdrawal at the end of patience, and now expect a listed drop. The model found that the tests' own ledger signed a recovery with the banks of the lost seals, which is mended.

**What is still open** shows in `OpenBugOfRecoveries.ALostBidIsNotDroppedThoughItsAuctionHasClosedMeanwhile`, which is expected to fail.

**The tester of the fix** found that a file's row which is given up stayed `pending` for good, so `pledger import` never returned and could not try it again. A file took a row with no request for one that it had yet to enter. Such a row now ends as `not_entered`, which a retry takes up. `Replaying.ARowThatIsGivenUpEndsAndCanBeTriedAgain` shows it.

**A dropped payback left its credit `booked`.** The tester of the fix found it. The hub hears only of outcomes, and a request that is given up has none. So the credit never came among the waiting ones, and its borrower owed too much. The hub now goes through the list of losses before it answers, and follows the paybacks of each entry that one names. A dropped payback counts as failed, and no longer hides the later parts of its credit. This costs one look at each such entry after every start. The first story of `hub/given_up_test.cpp` failed before. The rest is from reading. Approvals are listed from the book, and a call that waits for a dropped request gets 500 `no_answer`. A wire order could stay `cancelled` if its cancellation were dropped while its acceptance stands. An attempt to stage that with a lost reinstatement failed, since the cancellation committed again.
