# STORE-9: a restart while the pool was still full destroyed the store

**Found by** the trial of the stores' marks, on the volume of [STORE-8](STORE-8-a-short-write-that-passed.md).

**How it showed.** The wallet caught a dropped write and said `storage`. It was restarted before the pool had room. Afterwards 6 to 9 pages were zeros, and the store was damaged.

**Cause.** A start took each file's present size as checked, but that size included the pages that had been dropped. Its checkpoint wrote them again, the disk dropped them again in silence, and the log was emptied.

**Fix.** After a start every page counts as new, in the store and in its log, until one at or past it has been read back. Every dropped page is in the log, so the first checkpoint writes and checks them all. If that fails, the start fails and the log stays.
A reading of the code also showed that the page of a log's 511th frame has only 8 bytes in its second block, where the check looked at 16. It now looks at 8.

**Tests.** `DatabaseFaults.RestartsWhileTheDiskStillDropsNewPagesLoseNothingThatWasAcknowledged` and `GrowthCheck.SeesADroppedBlockThatHoldsOnlyTheLastBytesOfAPage` failed before.
At first the former passed without the fix. The fake disk had the product's own mistake: it took every block within a file's size as allotted. It now remembers its holes.

**Cost.** The first checkpoints after a start read their pages back, and drop the store's cache from the lowest of them on. It was not timed.
