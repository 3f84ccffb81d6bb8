# CORE-3: a damaged inode keeps a validator from starting (open)

**Found by** the ledger's tester.

**How it shows.** A file in the data folder cannot be opened, and the validator starts again from the disk for ever. It gives no wrong answer, and the others go on.

**Cause.** The error counts as a passing one, and not as damage.

**What was considered.** Calling it damage is not enough. Every mending renames, removes or replaces the file, and each of those must look the inode up, and so fails too.
The store would need a second name for each file, and a rule for when `fsck` brings the first one back. There was no time to build that safely, and no fix was tried in code.

**Test.** `Log.OneWithADamagedInodeCanBeSetAside` is expected to fail.
