# STALL-11: one bad sector kept a validator down for good

**Found by** the trial of the validators' core, and for the snapshot by the trial of changes to the consortium.

**How it showed.** With a bad sector in its newest index, a validator started again twice a second without end. With one in a spare log segment it never wrote its log again.
One bad byte in a peer's snapshot kept a replaced validator blank.

**Cause.** Each tried the same bad file again. The index was read whole, before the code that handles damage. The log always took its first spare. The peer went on offering a snapshot that it could not read.

**Fix.** An index with a bad sector is read sector by sector and saved to a new file, and the seals of the unreadable entries are fetched as for any damage. A spare is removed after any failure but a full disk.
A validator that finds its snapshot damaged offers it no more.

**Cost.** None.

**Tests.** `ArchiveTest.ABadSectorInTheNewestIndexIsRepairedToo`, `Log.ASpareWithABadSectorIsGivenUp` and `Snapshot.OneThatIsDamagedIsOfferedNoMore` failed before the fix.
