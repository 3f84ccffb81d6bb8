# OPS-18: a sound backup on a read-only mount failed its check as a disk error

**Found by** the trial of the operator's tools.

**How it showed.** `wallet check --backup` said "disk I/O error".

**Cause.** The check opened the store as a wallet would, which writes beside it.

**Fix.** At first it only named that cause, and said to check a copy. Since [OPS-37](OPS-37-a-check-that-wrote.md) the check writes nothing.

**Test.** `test_a_backup_on_a_read_only_mount_passes_its_check` failed before.
