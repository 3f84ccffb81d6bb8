# OPS-35: two blocks for a group did harm when they were run again

**Found by** the trial of the operator's tools.

**How it showed.** After a mistyped `ADDRESS`, a second "Replacing a member" voided the first folder's key, failed at `mv`, and left the void folder to be installed. A second "Going on alone" stopped the wallet and never started it.

**Cause.** The first block assumed that neither folder existed. `go-alone` failed on a wallet that had left its group.

**Fix.** The block removes the working folder before the command, and the kept one only once the command has voided it. `go-alone` on a wallet of one machine says so, changes nothing and exits 0.

**Test.** `test_a_groups_blocks_can_be_run_again` failed before.
