# LOSS-1: a wallet acknowledged requests while every sync failed

**Found by** the trial of the libraries and Linux, on a real ext4 over a thin volume that filled.

**How it showed.** 800 draws got 202 and `/readyz` said `ready`. After an orderly stop, 551 of them were gone.

**Cause.** Linux reports a failed sync once. SQLite's automatic checkpoint synced the log inside `COMMIT` and dropped the error, so the wallet's own
sync then succeeded with nothing to write. A backup's checkpoint could use up the report in the same way.

**Fix.** Every sync of a store's files now passes through `FileGuard`, a layer under SQLite. It remembers a failure, whoever asked, and refuses every later
write and sync, the checkpoint at closing included. Members of a group open their stores in the same way. [The design](../guarding-the-store.md) has the options.

The other files were read for the same kind of mistake. `write_file` now syncs the folders that it makes and removes its draft after an error, opening a store
syncs its folder, and a backup fails if its mark did not reach its main file. Nothing tests those syncs of folders, since ext4 keeps the entries without them.

**Cost.** A failed sync in a checkpoint now stops the wallet until it is restarted, as any other failed sync did.

**Tests.** `DatabaseFaults.NothingIsAcknowledgedAfterASyncThatFailedInACheckpoint` and `ABackupDoesNotUseUpTheReportOfAFailedSync` run SQLite on a disk that
fails as Linux does. Both fail if the guard does not remember. `Files.AWriteThatFailsKeepsTheOldFileAndLeavesNoDraft` covers the draft.
