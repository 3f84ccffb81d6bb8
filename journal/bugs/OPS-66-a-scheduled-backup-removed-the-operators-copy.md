# OPS-66: a scheduled backup removed the copy that the runbook's block was making

**Found by** `runbook_test`, in one run of the test suite.

**How it showed.** The block that makes a backup at once stopped with `No such file or directory`, just after the wallet had restarted. No backup was damaged.

**Cause.** The block named its unfinished copy `.partial-`, as the wallet names its own. Each scheduled backup removes those as left over from a crash.

**Fix.** The block uses `.by-hand-`, which the wallet leaves alone.

**Cost.** The operator must remove the folder that a failed block leaves.

**Test.** A test in `backups_test.py` reads the name from the runbook, and checks that such a folder outlasts scheduled backups. It failed with the old name.
