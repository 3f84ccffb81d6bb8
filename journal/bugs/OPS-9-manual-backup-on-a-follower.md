# OPS-9: the manual backup failed on a group's followers

**Found by** the runbook trial.

**How it showed.** The block could not find the folder that the command had printed.

**Cause.** The leader makes the backup on its own disk, and the runbook did not say where to run the block.

**Fix.** The runbook now gives the right step: run it on the leader. On a follower the block stops at the copy, and the backup stays on the leader's disk.

**Tests.** `back_up_and_refuse_to_restore` in `tests/runbook/wallet_group.py` follows the step. The program is unchanged, so no test failed before.
