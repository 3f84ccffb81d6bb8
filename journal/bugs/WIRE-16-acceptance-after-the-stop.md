# WIRE-16: an acceptance committed after its own wallet's stop was answered

**Found by** the tester of the known bugs.

**How it showed.** A wallet lost its relay for a second while one clerk's acceptance and another's stop were pending. Both were then sent at once, and the stop committed first.

**Cause.** A stop waited for no colleague's acceptance, and transactions commit in any order.

**Fix.** `StopGate` keeps a stop and an acceptance on one line from being on their way together. The later draft is sent once the earlier is in a seal, and an acceptance is then judged against the stop.

**Not chosen.** The first try had the stop wait in the line's queue for every acceptance that the planner had. One of those may be behind a row that awaits approval, and the stop then waited for the approver. It would also have waited for a file's thousands of acceptances.

**Cost.** A stop that follows an acceptance takes up to a commit and a seal longer.

**Tests.** `LineOrder.NoAcceptanceOfTheWalletsOwnCommitsAfterAColleaguesStop`. The same bug across a restart was [MONEY-2](MONEY-2-acceptances-from-before-a-restart.md).

**Still open.** An acceptance that another copy has on its way can commit after a stop. So can one that a restore has made the wallet forget, or that an earlier release sent before the upgrade without the store showing it.
The wallet cannot know of these, and the ledger knows no lines. Holding the stop's answer back until the old roots expire would take 16 s and change no outcome. For the ledger to refuse them, every acceptance on a line would have to spend one note, so that they went one at a time.
Neither was built. The harm is bounded: the payment was within the line, counts as paid out, and no two clerks are told to wire it.
`LineOrder.AnotherCopysAcceptanceThatIsOnItsWayAtAStopIsStillWiredOnce` checks that, and its check of the order is expected to fail.
