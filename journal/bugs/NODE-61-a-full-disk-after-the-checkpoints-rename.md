# NODE-61: a full disk after the checkpoint's rename removed that checkpoint's runs

**Found by** the core trial, by reading. It was shown in a test of the store, and was not tried on real processes.

**How it showed.** The folder's sync gave `ENOSPC` once, just after a new checkpoint had been renamed into place. That checkpoint then listed runs that were gone.
The running validator still answered rightly, and its next save mended the disk. One that restarted before then had to set the checkpoint aside and get its nullifiers again.

**Cause.** After a save had failed on a full disk, `NullifierStore::extend` gave the room back by removing every run that the tree in memory did not list. It took a failed save to mean that the old checkpoint was still in place.

**Fix.** It reads the checkpoint that is on the disk, and keeps those runs too. The folder is synced before anything is removed, so no older checkpoint can come back.
If the checkpoint cannot be read, nothing is removed, and the validator starts again from its disk.

**Not chosen.** Removing nothing after a failed save would let each retry leave another run on a disk that is nearly full.
Remembering the last attempt's runs is not enough, since one attempt may fail after its rename and the next before it.

**Cost.** One small read after a save that failed. One attempt's runs may stay until the next merge or start.

**Test.** `NullifierStore.KeepsTheRunsOfACheckpointWhoseNameCouldNotBeSynced` fails without the fix. It covers a save and a merge, with failures on both sides of the rename.
