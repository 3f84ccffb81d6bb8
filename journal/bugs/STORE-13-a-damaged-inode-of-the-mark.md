# STORE-13: a damaged inode of `wallet.db-mark` kept a sound wallet from starting

**Found by** the tester of the stores' marks.

**How it showed.** A wallet or member exited with "cannot sync wallet.db-mark: Structure needs cleaning". With such a `wallet.db`, a single wallet called its store missing. No message named `fsck`.

**Cause.** An unreadable mark should say nothing, but a start must sync that file and then remove or reuse it. A damaged inode allows none of those.

**Fix.** While the usual name has a damaged inode, the mark is `wallet.db-mark2`, so the log keeps its witness. One that is left over is outdated by the next checkpoint.
The first try, `wallet.db-mark-spare`, could not be made: SQLite copies the permissions of the file whose name ends at the last hyphen.
A damaged inode of the store or its log is named as such, with the advice to run `fsck`.

**What is left.** A member with a damaged inode of `wallet.db` or `wallet.db-wal` stays down until `fsck` has run, where it could take a copy. The renewal of [CORE-3](CORE-3-a-damaged-inode.md) cannot exchange a wallet's data folder, which has folders inside it.
That was not tried. `MemberDisk.OneWhoseStoreHasADamagedInodeGoesOnWithoutIt` is expected to fail, as a part of CORE-3.

**Tests.** `DatabaseFaults.AMarkWithADamagedInodeIsNoFaultAndAnotherTakesItsPlace`, `DatabaseFaults.AStoreOrLogWithADamagedInodeAsksForFsck` and `StoreFile.OneWithADamagedInodeIsNotCalledMissing` failed before.

**Cost.** A few calls of `stat` at each opening.
