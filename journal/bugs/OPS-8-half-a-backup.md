# OPS-8: half a backup took the place of a wallet's data

**Found by** the runbook trial.

**How it showed.** A manual backup whose move to another disk was cut short had the newest name, so the restore took it.

**Cause.** An earlier fix gave the copy its name only once it was whole, but the restore still checked nothing.

**Fix.** Before it stops the wallet, the block runs `wallet check --backup`. That reads every page, and refuses another passphrase, another party's seed and a member of a group.

**Tests.** `find_half_a_backup` in `runbook_test.py` failed with the old block.
