# STORE-12: the look for damaged inodes stopped a validator that did not need the file

**Found by** the tester of the stores' marks, on ext4 with `errors=remount-ro`.

**How it showed.** An old `damaged-*` file had a damaged inode. Release 0.3 never opens it, and started. With the fix of [CORE-3](CORE-3-a-damaged-inode.md) the file system turned read-only, and the validator stayed down.

**Cause.** Each start looked at every file's inode, and such a file system ends all writing when it meets a damaged one.

**Fix.** Files that were set aside are looked at only if another file makes the folder need renewal. The manual now says that renewal needs a file system which stays writable.

**Not chosen.** Looking only after an opening has failed would put off the same end for the validator's other files, which it reads sooner or later. Where the file system stays writable, it would put off their repair.

**What is left.** With `errors=remount-ro`, a damaged inode of a file in use keeps a validator down until `fsck` has run, as its log says. No program can write there. This is a part of CORE-3.

**Test.** `FileSystem.AFileThatWasSetAsideIsLookedAtOnlyIfTheFolderMustBeRenewed` failed before.

**Cost.** A second `stat` of some files when a folder is renewed.
