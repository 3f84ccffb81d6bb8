# CORE-3: a damaged inode kept a validator from starting

**Found by** the ledger's tester.

**How it showed.** A file in the data folder could not be opened, and the validator started again from the disk for ever. It gave no wrong answer, and the others went on.

**Cause.** The error counted as a passing one. Calling it damage was not enough, since every mending renames, removes or replaces the file, and each of those must look the inode up.

**Fix.** Renaming the folder looks up no inode inside it. Each opening of the storage looks at every file. If some give `EUCLEAN` or `EBADMSG`, it links the others into a new folder, adds an empty file for each damaged one,
and exchanges the two folders in one step. The store already mends a file that is cut short. A group's member does the same for its log.

**Not chosen.** Setting the whole folder aside would make the validator blank, and cost it its shards, for a fault in any file. Leaving the damaged names out would hide the loss of a log along with its mark, which may well share a block of inodes.

**What turned out wrong.** The first fix also took `EIO` for a damaged inode. That error may pass, and a sound disk must not become blank for it. So an inode that cannot be read at all still keeps a validator trying, with that error in its status.

**What is left.** A data folder that is a mount point cannot be exchanged, and one with a folder inside it is not. The validator then stays down if it needs the file. Its log and its status say to run `fsck` or to give it an empty folder, and if the file is `identity` it exits with those words.
Moving into a folder below the mount point would work, but every tool and every step of the runbook would have to follow it there. `FileSystem.AFolderThatCannotBeRenewedIsLeftAsItWas` has the check that is expected to fail.
Nothing can be mended on a file system that turns read-only ([STORE-12](STORE-12-a-look-that-ended-all-writing.md)), and a wallet's own store is not renewed ([STORE-13](STORE-13-a-damaged-inode-of-the-mark.md)).

**Cost.** One `stat` of each file at each start.

**Tests.** `Recovery.ADamagedInodeAnywhereIsRepairedFromPeers` and `Log.OneWithADamagedInodeCanBeSetAside` fail without the fix, and `FileSystem.ARenewedFolderKeepsItsSoundFilesAndLeavesTheRuinedBehind` tries the exchange on real files.
On an ext4 image, `debugfs clri` of the newest log segment kept a real validator down before. After the fix it was ready again, as it was with `identity` or the newest index.
