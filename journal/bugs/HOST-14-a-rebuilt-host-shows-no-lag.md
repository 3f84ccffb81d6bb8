# HOST-14: a rebuilt host shows no lag for a disk that lacks a removal

**Found by** the tester of the runbook.

**How it showed.** A member is removed, and the host is later lost and rebuilt. Before any member has confirmed its restore, a backup disk from before the removal is mounted.
The host rightly writes nothing there. But if the disk has the other members' newest backups, `backup_lag_seconds` falls to a few seconds and `backup_failing` is 0. The manual then lets the operator give up the other disk, and a rebuild from this one brings the removed member back.

**Cause.** `BackupRound::on_own_files` counts the host's own files as level whenever the look brought no news. A folder that `is_left_alone` was not compared, and so brings none.

**Fix.** A folder that is left alone is still compared. While it lacks a removal or a step of an invitation, the lag grows.

**Test.** `bug_HOST_14_*` was expected to fail, and now passes.

**The tester of the fix** rebuilt a host from a level folder with an open and a revoked invitation, and its lag stayed near one second. The test lost only its mark.
