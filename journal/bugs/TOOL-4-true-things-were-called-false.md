# TOOL-4: a true statement was called false, and a sound cluster down

**Found by** the testers of light wallets and of upgrades.

**How it showed.** Above 4,096 members, an exporter's wallet said that another exporter's viewing key was nobody's. `pledger status` showed validators of 0.4 as down, and pointed to a recovery.

**Cause.** An early check looked the key up in an abridged registry. The survey required two fields that 0.4 lacks.

**Fix.** The early check is left out where the registry is abridged, and reading the ledger decides. The survey has defaults for those fields, and states no bound on old disks for such a leader.
It also reads each validator's epoch now, so a leader that has not installed a recovery no longer counts. That was a part of EPOCH-8.

**Tests.** `bug_TOOL_4_*` failed first. `Survey.ALeaderOfAnEarlierEpochDoesNotCount` and `Survey.ReadsTheStatusOfAnEarlierRelease` cover the survey. The row's scripts pass, and so does `recovery/status_takes_old_epochs_leader_for_the_clusters`.

**The tester of the fix** had a light wallet among 4,100 members check a statement with a stranger's key, which it refused for the true reason. The survey's changes were only read. The test lost only its mark.
