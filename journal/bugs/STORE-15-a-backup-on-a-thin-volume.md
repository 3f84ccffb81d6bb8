# STORE-15: a backup to a thin volume that fills counts as whole

**Open.** No fix has been tried.

**Found by** the tester of the fixes of STORE-14, OPS-41 and NODE-32.

**How it shows.** The volume drops part of the copy in silence. The wallet reports no problem, and `check --backup` passes from the page cache. After a remount the backup is damaged. With `backups_kept = 1` the sound one has been removed.

**Cause.** Only the staging copy is checked. `copy_files` trusts `fsync`, as validators did before [STORE-14](STORE-14-validators-did-not-read-back.md). Reading the copy back from the disk before its rename should cure it.

**Test.** It has none yet, since the tests have no disk that drops such a write.
