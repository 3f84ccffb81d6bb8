# LOSS-16: a lost oldest index was never noticed

**Found by** the trial of the validators' core, and by the trial of changes to the consortium.

**How it showed.** A validator without its oldest `index-N` was ready and counted in the margin. It fetched nothing, and its folder failed the audit.

**Cause.** The archive began at the oldest index that it found, so lost seals looked like seals that had been coded and dropped.

**Fix.** The ledger already records what must exist: every seal after the coded history. A validator whose archive begins later is not ready, and fetches the seals
before its first, from the newest down, so that each is checked against the one after it. The archive begins earlier as they are mended.

**Cost.** Such a validator counts as a lost disk until it has them all. It fetches 16 at a time.

**Tests.** `Recovery.ALostOldestIndexIsFetchedAgainThoughNobodyReadsItsSeals` and `ArchiveTest.BeginsAgainAtTheFirstSealOnceALostOldestIndexIsMended` failed before the fix.
