# DISK-3: a group at work does not go on after read errors pass

**Found by** the disk tester.

**How it shows.** Reads of `wallet.db` and its log fail at all three members while requests are entered. All three say that the store could not be synced, and stay `cannot_write` after the fault has passed. A restart cures it.

**Cause.** `FileGuard::sync_alone` and `MarkFile::or_stop_writing` count a read that fails just after a sync as a failed sync, and a member opens its store again only after a failed read.

**What was tried.** No fix. One would count it as a failed read if the sync itself succeeded.

**Test.** `DatabaseFaults.AReadThatFailsAfterASoundSyncCountsAsAFailedRead` is expected to fail. It shows the cause in one store, and runs no group.
