# OPS-37: the check of a backup wrote to it

**Found by** the trial of the operator's tools.

**How it showed.** `wallet check --backup` said "disk I/O error" for a sound `wallet.db` of mode 400. It also changed a backup that 0.3 had made, so that its checksum no longer held.

**Cause.** It opened the store as a wallet does, which makes a log and stamps a store of an earlier release. The fix of OPS-18 had only named one way in which that fails.

**Fix.** It opens the file as immutable, through the same guard, and checks the same version and pages. It ignores a log beside the file, as the runbook's restore does. A check of a temporary copy was not chosen, since a restore would then need room for one more.

**Test.** `test_a_backup_on_a_read_only_mount_passes_its_check` failed before. `TheCheckOfABackupWritesNothingAndNoticesAShortFile` compares the bytes, and `NoDamagedPageGivesAWrongValueOrPassesForABackup` now tries this check too.
