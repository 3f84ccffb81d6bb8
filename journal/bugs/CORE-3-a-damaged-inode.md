# CORE-3: a damaged inode kept a validator from starting

**Closed.** An inode that is damaged or cannot be read is [one crash](../a-damaged-disk-is-one-crash.md), and the renewal of folders is gone. What follows describes release 0.4.

**Found by** the ledger's trial.

**How it showed.** A file in the data folder could not be opened, and the validator started again from the disk for ever. It gave no wrong answer, and the others went on.

**Cause.** The error counted as a passing one. Calling it damage was not enough, since every mending renames, removes or replaces the file, and each of those must look the inode up.

**Fix.** Renaming the folder looks up no inode inside it. Each opening of the storage looks at every file. If some give `EUCLEAN` or `EBADMSG`, it links the others into a new folder, adds an empty file for each damaged one,
and exchanges the two folders in one step. The store already mends a file that is cut short. A group's member does the same for its log.

**Not chosen.** Setting the whole folder aside would make the validator blank, and cost it its shards, for a fault in any file. Leaving the damaged names out would hide the loss of a log along with its mark, which may well share a block of inodes.

**What turned out wrong.** The first fix also took `EIO` for a damaged inode. That error may pass, and a sound disk must not become blank for it. So an inode that cannot be read at all still keeps a validator trying, with that error in its status.

**A mount point** cannot be exchanged. The new folder is then made inside it, as `renewed`, and one renaming makes it count. This was first passed over, since every tool would have to follow it there.
But all of them open a folder through `open_folder` or `view_folder`, and only four paths were made by hand. An error while looking for `renewed` fails the opening, or a node would start blank beside its real files.
The ruined name is never looked at again, so it does not matter whether `fsck` clears it or brings it back. Other names for single files, as the mark has, lost for that reason: a removed file would need a record that outlives `fsck`.
Inner folders are now rebuilt from links too, which a group's member needs ([STORE-13](STORE-13-a-damaged-inode-of-the-mark.md)).

**Where refusing is right.** Each of these names the file, the cause and the runbook's step at once, and changes nothing.

- An inode that gives `EIO`. The device has failed a read of its table of inodes, which says nothing of the file, and storage that all nodes share can do that to all at once ([NODE-1](NODE-1-a-passing-read-error.md)).
  Giving the file up while enough peers are heard would be safe, and was not built: the new folder's inodes would come from the same table, on a device that is failing.
- A file system that has turned read-only ([STORE-12](STORE-12-a-look-that-ended-all-writing.md)).
- A lone wallet's only store ([STORE-13](STORE-13-a-damaged-inode-of-the-mark.md)).

**What is left.** The manual promises that a damaged seal or index is fetched unaided, and a bad sector in the table of inodes breaks that promise: the validator stays down though its peers serve.
It loses nothing, and goes on by itself once the inode reads. `PassingFaults.AnIndexWhoseInodeCannotBeReadIsFetchedWhileThePeersServe` is expected to fail.

**Cost.** One `stat` of each file at each start. Release 0.3 does not look in `renewed`, so a validator that goes back to it must have its files moved up first, or be wiped.

**Tests.** `Recovery.ADamagedInodeAnywhereIsRepairedFromPeers` and `Log.OneWithADamagedInodeCanBeSetAside` fail without the fix, and `FileSystem.ARenewedFolderKeepsItsSoundFilesAndLeavesTheRuinedBehind` tries the exchange on real files.
On an ext4 image, `debugfs clri` of the newest log segment kept a real validator down before. After the fix it was ready again, as it was with `identity` or the newest index.
With the data folder as a mount point, the same was done to eight files in turn, and the validator mended each and passed an audit. `FileSystem.AFolderThatMustStayInItsPlaceIsRenewedWithin` has that case.
`FileSystem.AnInodeThatCannotBeReadIsKeptSinceThatMayPass` and `UnreadableInodeTest` in `passing_faults_test.py`, on a real validator, have `EIO`.
