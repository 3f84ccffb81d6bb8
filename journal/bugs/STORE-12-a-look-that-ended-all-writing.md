# STORE-12: the look for damaged inodes stopped a validator that did not need the file

**Closed.** An inode that is damaged or cannot be read is [one crash](../a-damaged-disk-is-one-crash.md), and the renewal of folders is gone. What follows describes release 0.4.

**Found by** the trial of the stores' marks, on ext4 with `errors=remount-ro`.

**How it showed.** An old `damaged-*` file had a damaged inode. Release 0.3 never opens it, and started. With the fix of [CORE-3](CORE-3-a-damaged-inode.md) the file system turned read-only, and the validator stayed down.

**Cause.** Each start looked at every file's inode, and such a file system ends all writing when it meets a damaged one.

**Fix.** Files that were set aside are looked at only if another file makes the folder need renewal. The manual now says that renewal needs a file system which stays writable.

**Not chosen.** Looking only after an opening has failed would put off the same end for the validator's other files, which it reads sooner or later. Where the file system stays writable, it would put off their repair.

**Where refusing is right.** With `errors=remount-ro`, a damaged inode of a file in use keeps a node down until `fsck` has run. No program can write there, and a node that cannot write may neither vote nor acknowledge.
Whoever mounted it so has asked for just that. A validator exits at once with the file, the words "Read-only file system" and the runbook's step, where it used to keep trying. A wallet names the cause and the step too: SQLite opens such a store for reading in silence, and fails later.
Both were seen on an ext4 image, and the wallet was ready again after `fsck` of its mark.

**What is left.** The look spares only the files that were set aside. It still meets a file that an operator keeps in the folder, which no validator opens.
On an ext4 image with `errors=remount-ro` and a cleared inode of `snapshot.tar`, release 0.3 was ready, while this one turned the file system read-only and exited. With a sound inode it was ready too.
`ServerTest.ADamagedInodeOfAFileThatItNeverOpensDoesNotKeepItFromStarting` is expected to fail. A fix would look only at the names that the part owns, and was not tried.
The refusal for a file in use has no such test, since no program could pass one.

**Tests.** `FileSystem.AFileThatWasSetAsideIsLookedAtOnlyIfTheFolderMustBeRenewed` failed before. `FileSystem.ADamagedInodeOnADiskThatTurnedReadOnlyIsRefusedWithTheRunbooksStep` and `DatabaseFaults.AStoreOnADiskThatTurnedReadOnlyIsRefusedWithTheRunbooksStep` have the refusals.

**Cost.** A second `stat` of some files when a folder is renewed.
