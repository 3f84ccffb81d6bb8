# WIRE-16: an acceptance committed after its own wallet's stop was answered

**Fixed** within one wallet, now by [one judge](../one-judge.md). Another copy's acceptance is [a race with no cure](../one-judge.md#the-races-that-remain), and is wired once. The rest of this entry is from before that.

**Found by** the trial of the known bugs.

**How it showed.** A wallet lost its relay for a second while one clerk's acceptance and another's stop were pending. Both were then sent at once, and the stop committed first.

**Cause.** A stop waited for no colleague's acceptance, and transactions commit in any order.

**Fix.** `StopGate` keeps a stop and an acceptance on one line from being on their way together. The later draft is sent once the earlier is in a seal, and an acceptance is then judged against the stop.

**Not chosen.** The first try had the stop wait in the line's queue for every acceptance that the planner had. One of those may be behind a row that awaits approval, and the stop then waited for the approver. It would also have waited for a file's thousands of acceptances.

**Cost.** A stop that follows an acceptance takes up to a commit and a seal longer.

**Tests.** `LineOrder.NoAcceptanceOfTheWalletsOwnCommitsAfterAColleaguesStop`. The same bug across a restart was [MONEY-2](MONEY-2-acceptances-from-before-a-restart.md).

**Still open.** An acceptance that another copy has on its way can commit after a stop. So can one that a restore has made the wallet forget. A stop that a restore has left unlisted is covered by [MONEY-9](MONEY-9-a-stop-that-0.3-sent.md)'s fix.

The stopping wallet cannot know of such an acceptance, so only the ledger can refuse it. The ledger takes two of the pool's transactions in either order unless they share a nullifier or a request key.
An acceptance has only its payment's key, and that payment may be newer than the stop's proof. So no stop can be sure to share anything with an acceptance as it is made today.

| Option | Result |
| --- | --- |
| Return every payment that awaits before the stop is sent, which uses up those keys | Tried at its best, on virtual time, with no payment awaiting when the stop is proved. In 1 of 63 timings a payment came while the stop was on its way, and another copy's acceptance of it committed after the stop |
| Hold the stop's answer until the old roots have expired | It changes no outcome, and an idle ledger's roots never expire. Not built |
| Count an acceptance after a stop as void | Its clerk is told to wire on its receipt, its key is used, and old ledgers would read differently. Not built |
| Have every acceptance and stop of a line spend one note | This would cure it. It needs a kind of note for a line, which the relation does not have, and a line would take one transaction of acceptances at a time. Not built |

The harm is bounded: the payment was within the line, counts as paid out, and no two clerks are told to wire it.
`LineOrder.AnotherCopysAcceptanceThatIsOnItsWayAtAStopIsStillWiredOnce` checks that, and its check of the order is expected to fail.
