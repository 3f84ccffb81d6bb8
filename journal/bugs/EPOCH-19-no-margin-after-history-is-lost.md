# EPOCH-19: after a recovery has lost coded history, no validator may ever fail

**Open. Found by** the tester of the fix of [EPOCH-5](EPOCH-5-notes-erased-for-a-history-that-is-gone.md), before release 0.6.

**How it showed.** Nine validators were recovered with `--accept-loss`, seven of them on blank disks. The ledger committed, but `pledger status` went on showing those seven as `rebuilding`, and said that 0 more may fail. Where only the oldest segment was lost, all nine were still `rebuilding` after two minutes.
The runbook's restart waits for `--may-fail 1`, so an operator who follows it can never restart or upgrade a validator. Changes of the set and of the bound on old disks wait for the same, which was read and not run.

**Cause.** A validator counts as a lost disk until it holds all its shards, and seems to go on counting those that nobody can rebuild. That was not traced in the code.

**A fix to try.** The act would name the stretches that it gives up, and validators would stop counting those. It was not tried, since it changes the act's format.

**Test.** `bug_EPOCH_19_*`, which is expected to fail.
