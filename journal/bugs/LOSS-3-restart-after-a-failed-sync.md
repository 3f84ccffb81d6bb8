# LOSS-3: a restart after a failed sync lost later requests

**Found by** the trial of the libraries and Linux.

**How it showed.** A sync failed, and the wallet was restarted with room, as the manual asks. It took 100 draws on the healthy disk, and a power cut lost them all.

**Cause.** The failed commit was still in the page cache, marked clean. SQLite recovered it from there, and the sync at opening had nothing to write.
Later commits followed a hole in `wallet.db-wal`, and recovery stops at a hole.

**Fix.** Opening a store writes its whole log again in place, syncs it, and then checkpoints and empties it.

**Not chosen.** One option was the checkpoint alone. A power cut during it would leave pages of the failed commit in the main file, with no log to complete them.
A checkpoint also needs room, and a wallet should start on a full disk. Writing the log to a new file would need room too.

**Cost.** Each start reads and writes the log, which is usually under 4 MB, and makes a few more syncs.

**Test.** `DatabaseFaults.ARestartAfterAFailedSyncBuildsOnlyOnWhatIsOnTheDisk` fails without those two steps. It does not cut the power during the checkpoint.

**What turned out wrong.** On ext4 neither the log nor the checkpoint is saved by being written again in place, so this fix could destroy the store.
[STORE-1](STORE-1-a-restart-left-a-hole-in-the-store.md) replaces it.
