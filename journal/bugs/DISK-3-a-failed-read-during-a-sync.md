# DISK-3: a group at work did not go on after read errors had passed

**Found by** the disk trial.

**How it showed.** Reads of `wallet.db` and its log failed at all three members while requests were entered. All three said that the store could not be synced, and stayed `cannot_write` after the fault had passed. A restart cured it.

**Cause.** Each sync reads its new pages back, and reads two ids for the mark. A failure of those reads counted only as a failed sync, and a member opens its store again only after a failed read.
The member also remembered any failure of the sync that comes before it cuts its log, and then never touched its store again.

**Fix.** Those reads go through `FileGuard::read_back`, which also records a failed read. The member then closes the store, and opens it again every five seconds until it reads whole.

**Why nothing is trusted that may be lost.** The open store still fails every later sync, since pages that were not read back may have been dropped. Opening it again is what a restart does: it drops the cached pages,
reads back all that it copies, and is accepted only if the store has reached the member's place in the log. A sync that itself fails reads nothing, and still needs a restart.

**Not chosen.** Trying the read again in the open store. It would have to keep the list of unchecked pages across syncs and truncations, to save five seconds.

**Cost.** None.

The trial's script passed 3 of 3 after the fix, and still failed on the code before it. Two real groups then had nine spells of read errors each, at one to three members and under load. They were whole within seven seconds of every spell, with no restart, and had all of the 4,988 requests that were acknowledged.

**Tests.** These fail without the fix: `DatabaseFaults.AReadThatFailsAnywhereCountsAsAFailedReadAndLosesNothing`, which fails each read of three commits and a checkpoint in turn, `GroupTest.StoresWhoseSyncsAllMetAFailedReadGoOnOnceItHasPassed`,
and `test_a_group_at_work_goes_on_once_read_errors_have_passed` in `passing_faults_test.py`, on three real members. These guard the other side: `DatabaseFaults.NewPagesThatCouldNotBeReadBackAreNeverTakenForDurable`,
`DatabaseFaults.ASyncThatReallyFailedIsNotTakenForAFailedRead` and `GroupTest.AStoreWhoseSyncReallyFailedIsNotOpenedAgain`.
