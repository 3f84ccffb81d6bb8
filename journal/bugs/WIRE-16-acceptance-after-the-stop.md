# WIRE-16: an acceptance committed after its own wallet's stop was answered

**Found by** the tester of the known bugs.

**How it showed.** A wallet lost its relay for a second while one clerk's acceptance and another's stop were pending. Both were then sent at once, and the stop committed first.

**Cause.** A stop waited for no colleague's acceptance, and transactions commit in any order.

**Fix.** `StopGate` keeps a stop and an acceptance on one line from being on their way together. The later draft is sent once the earlier is in a seal, and an acceptance is then judged against the stop.

**Not chosen.** The first try had the stop wait in the line's queue for every acceptance that the planner had. One of those may be behind a row that awaits approval, and the stop then waited for the approver. It would also have waited for a file's thousands of acceptances.

**Cost.** A stop that follows an acceptance takes up to a commit and a seal longer. Another copy's acceptance can still follow a stop, since the ledger knows no lines.
So can one that was sent before a restart and is slower than the stop's whole proof, if the new run drafts the stop first. It drafts in order of entry, so that takes a stop that was entered first and waited.

**Tests.** `LineOrder.NoAcceptanceOfTheWalletsOwnCommitsAfterAColleaguesStop`.
