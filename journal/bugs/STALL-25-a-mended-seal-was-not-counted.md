# STALL-25: a validator mended one seal for ever, and was never ready

**Found by** the simulator, with `--validators 5 --seeds 800778` at 3fb44a4.

**How it showed.** A validator had lost its oldest index and fetched that seal again. Later its only other index had a bad sector.
It caught up, but was never ready, and logged "seal 1 is damaged on disk" and "seal 1 is repaired" twenty times a second.

**Cause.** The archive counts the repair files just before its first index as its own, but did not count them when it opened with no index left.
So it began at seal 2, and seal 1 was fetched again. The repair found that it had that seal already, and returned without counting it. A repair that failed after its file was in place led to the same loop.

**Fix.** With no index, the archive counts back from the next seal to be synced. Every repair counts again, even one that had nothing to write.

**Cost.** None.

**Tests.** `ArchiveTest.StillBeginsAtAMendedSealWhenTheOnlyIndexAfterItIsEmptied` and `CountsAMendedSealWhoseFirstSavingSeemedToFail` failed before. The seed passes.
