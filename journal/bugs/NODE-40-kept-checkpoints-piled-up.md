# NODE-40: kept checkpoints piled up until the disk was full

**Found by** the trial of the fix of [NODE-20](NODE-20-unreadable-seals-and-a-laggard.md), and by that fix's author.

**How it showed.** While reads of its nullifiers failed, a validator with coded history fetched a snapshot, could not read that either, and kept it too. It had eight sets after a minute, and could stay down on a full disk after the fault.

**Cause.** Every checkpoint that failed was kept.

**Fix.** Only the first is kept, and no whole seal is dropped meanwhile. A later one is a copy of what a peer has, or was made from those seals.

**Test.** `StoredLedgerTest.OnlyTheFirstCheckpointIsKeptHoweverManyFailAfterIt` failed before. The trial's script of the pile no longer shows it.
