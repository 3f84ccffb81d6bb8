# OPS-18: a sound backup on a read-only mount failed its check as a disk error

**Found by** the tester of the operator's tools.

**How it showed.** `wallet check --backup` said "disk I/O error".

**Cause.** The check opens the store as a wallet would, which writes beside it.

**Fix.** It names that cause, and says to check a copy, as the runbook's restore does. A second, read-only way to open a store would not check what a wallet will meet.

**Test.** `test_the_check_of_a_backup_on_a_read_only_mount_names_that_cause` failed before.
