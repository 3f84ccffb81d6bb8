# GUARD-1: a restored wallet went on entering files before anyone had confirmed it

**Found by** the trial of the operator's tools and the trial of the API.

**How it showed.** A backup was taken while a file was being entered, and restored later. With nobody signed in, the wallet drew 6,500 rows that had been refused for good,
and 1,650 rows that needed an approver under the policy of that day. It also took rejections.

**Cause.** The check for an unconfirmed restore stood in the routes. A file's rows are entered by a task that no route starts after a restart, and every route of the administrator was exempt as a whole.

**Fix.** The wallet takes the check as `Options::check_may_act`, and its desk asks it wherever a request begins a round, is approved or is declined. Files, upgrades of held requests and routes all pass there.
Repeats are still answered, and the wallet's own returns and marks do not go through the desk. The router now refuses every route that writes, apart from those that put the clerks and the policy right, and a member's lock,
since a leaked seed cannot wait.

**Cost.** An unconfirmed wallet makes no manual backup and gives no viewing key.

**Tests.** `Unconfirmed.EveryRouteThatWritesIsRefusedUnlessItIsKnownToBeHarmless` walks the router's own list, so a new route fails it until someone decides about that route.
It and `Unconfirmed.AFileWaitsForTheConfirmationAndThenFollowsThePolicyOfThatDay` failed before.
`Approval.ARejectionAfterARestoreSaysSoIfTheEarlierApprovalWins` used to reject before confirming, which is the bug. It now confirms first, and checks that the request is still held when it rejects.

## A file's retry is bound to its rounds

The confirmation alone only put the 6,500 draws off. A retry's rows did not say which round they were to follow, so after the restore each started one more round after the one that the ledger had.
The wallet now saves each row's round with the retry, and a row whose round has moved on takes that answer and is not tried. That also holds when a colleague tries it first.

A retry that release 0.3 began has no saved rounds. Reading them at the start did not work, since the wallet finds no request until it has caught up. Such a row counts as moved on if its request is newer than the retry,
which after a restore compares the wallet's clock with the ledger's.

`Retrying.ARestoredWalletDoesNotTryRowsOnceMore` covers both, and fails if every row is tried.
