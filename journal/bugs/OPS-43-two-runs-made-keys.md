# OPS-43: two runs of `member keys` on one folder both succeeded

**Found by** the trial of the fixes of groups and backups.

**How it showed.** In 4 of 80 tries both exited 0 with different fingerprints, and one seed overwrote the other.

**Cause.** The command looked for a seed, and then wrote one.

**Fix.** It locks the folder first. A file system that has no locks goes without.

**Test.** `tests/api/member_keys_test.py` failed before, and the trial's script passes.
