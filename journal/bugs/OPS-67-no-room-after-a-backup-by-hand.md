# OPS-67: a backup by hand could leave no room for the scheduled ones

**Found by** the trial of the operator's tools.

**How it showed.** The folder had room for just one backup more than it keeps. After the runbook's block had added one, every scheduled backup failed for lack of space. `/v1/backups` said so, and nothing was lost.

**Cause.** The wallet removes old backups only once a new one is whole, and the runbook did not say how much room that takes.

**Kept by design.** Removing one first would give up a backup that the wallet has checked, on the strength of one that it has not. The runbook now gives the room that is needed.
