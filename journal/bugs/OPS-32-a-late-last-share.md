# OPS-32: a last share that was given late was another period's

**Found by** the trial of the operator's tools.

**How it showed.** Once a later period had ended, the runbook's block exited 0 and kept that period's share as the last share. A retired bank was told that none was needed from it.

**Cause.** The block took the last line of `total list`, which did not say which period had closed a sum.

**Fix.** Each period has `closes_sum`, which follows from the ledger's closed sums, so nothing new is saved. `total list` shows it, and the block takes the newest such period, or fails if there is none.

**Test.** `test_a_last_share_that_is_given_late_is_still_that_of_the_closed_sum` failed before.
