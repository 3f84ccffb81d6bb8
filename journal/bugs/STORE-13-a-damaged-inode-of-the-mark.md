# STORE-13: a damaged inode of `wallet.db-mark` kept a sound wallet from starting

**Fixed.**

**Found by** the trial of the stores' marks.

**How it showed.** A wallet or member exited with "cannot sync wallet.db-mark: Structure needs cleaning". With such a `wallet.db`, a single wallet called its store missing. No message named `fsck`.

**Cause.** An unreadable mark should say nothing, but a start must sync that file and then remove or reuse it. A damaged inode allows none of those.

**Fix.** While the usual name has a damaged inode, the mark is `wallet.db-mark2`, so the log keeps its witness. One that is left over is outdated by the next checkpoint.
The first try, `wallet.db-mark-spare`, could not be made: SQLite copies the permissions of the file whose name ends at the last hyphen.
A member with a damaged inode of `wallet.db` or `wallet.db-wal` renews its data folder as in [CORE-3](CORE-3-a-damaged-inode.md), keeps its keys and the group's log, and takes a copy.
All of the store's files stay behind in `data.damaged-N`, since a store without its log and its mark might pass for a whole one. An inode that gave `EIO` made a lone wallet call its store missing, and advise a rebuild. It is now named as what it is.

**The second fix.** At first a damaged mark said nothing, so a log that was lost in the same crash passed unnoticed, and two files that were made together often share a block of inodes.
A mark exists only while its wallet runs, so a damaged one means a crash and an unknown end. A lone wallet now counts as restored then, and records that even before it refuses another damaged file.
An empty spare stays after a stop, so that this happens once. It costs one confirmation where the log was whole. `DatabaseFaults.ALogThatIsLostWithTheInodeOfItsMarkIsNoticed` failed before.

**Where refusing is right.** These exit at once with the file, the cause and the runbook's step, and leave the store's files as they are.

- A lone wallet whose store or log has a damaged inode. There is no other copy. Starting without the log would drop acknowledged requests that `fsck` may bring back, so that choice is its operator's. If `fsck` clears the log, the mark shows the loss, and the wallet counts as restored.
- A mark whose inode or content gives `EIO`. Only the mark tells a whole log from one that is cut short, or a sound store from a half-copied one ([DISK-2](DISK-2-a-failed-read-of-the-mark.md)), and the error may pass.
- A member whose seed or keys have a damaged inode. It cannot prove who it is, so it must be replaced.

**What is left.** A member whose data folder is itself a mount point also refuses, since its store's path is known to the runbook and to a wallet that goes on alone. The manual's layout has no such folder.

**The third fix.** If `fsck` cleared both the log and the mark, the folder was that of a wallet that had stopped in good order. A third file would only have moved that gap, so the witness is now `wallet.db` itself, which cannot be lost unnoticed.
Its header's version says "in use" from before the first write until the close. A store that says so, and has neither a log nor a mark, counts as restored. So does a plain copy of a running wallet's `wallet.db`.
A row was tried first, but a store with a damaged root page then no longer opened. The fix costs one more commit and checkpoint at the first write after each opening, which a hosted wallet pays at each waking, and a commit at the close.
`DatabaseFaults.ALogThatFsckClearsTogetherWithItsMarkIsNoticed` was expected to fail, and now passes.

**Tests.** `DatabaseFaults.AMarkWithADamagedInodeCountsAsALossOnceAndAnotherTakesItsPlace`, `DatabaseFaults.AStoreOrLogWithADamagedInodeAsksForFsck` and `StoreFile.OneWithADamagedInodeIsNotCalledMissing` failed before.
`MemberDisk.OneWhoseStoreHasADamagedInodeGoesOnWithoutItAndKeepsItsLog` was expected to fail until the member's fix. `MemberDisk.OneThatCannotLeaveADamagedInodeIsRefusedWithTheRunbooksStep` and
`DatabaseFaults.AnInodeThatCannotBeReadIsRefusedWithTheRunbooksStepUntilThatPasses` have the refusals. On an ext4 image a real member came back within a second from a damaged inode of each of the six files of its store and the group's log.

**Cost.** A few calls of `stat` at each opening.

**The tester of the fix** looked for a sound store that the third one calls restored, and found none. Real programs were killed at the first, second and each later write, sync or removal of the store's files, or had every write fail for lack of room from there on.
That was 36 faults while a wallet closed, 60 while it opened after a stop, 60 while it opened after a kill, and 33 while a host closed a member. Each came back `ready` with its last request.
A whole group was killed and restarted 27 times, half of them while it stopped, and no member set a store aside. No real power was cut, and no group's disk was filled. As second reader: the one changed test only lost its mark.
