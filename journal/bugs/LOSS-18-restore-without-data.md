# LOSS-18: the runbook's restore stopped if the data folder was gone

This is one of LOSS-18's three parts.

**Found by** the trial of the operator's tools.

**How it showed.** With `data` lost, or after a run that ended between its two `mv`s, the step failed and left the wallet stopped.

**Cause.** It moved `data` aside without making sure that there was one.

**Fix.** The step makes the folder first. Three more steps of the manual could lose data, by reading, and were mended too. The restore now syncs the files that it copies.
A backup that is made by hand is copied under a hidden name, synced and then renamed, so that half of one is never taken for the newest. Configuring a wallet keeps any earlier passphrase in the safe, which earlier backups need.

**Cost.** None.

**Test.** The runbook's test now restores a second time with no `data`, and fails with the old step. The trial's script has its own copy of the old step, so it cannot pass.
