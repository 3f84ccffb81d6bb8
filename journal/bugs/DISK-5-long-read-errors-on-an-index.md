# DISK-5: read errors that lasted over two minutes emptied the newest index everywhere

**Found by** the disk trial.

**How it showed.** Three validators restarted while reads of `index-*` failed for 128 s. At 120 s each replaced its newest index with an empty file, and went from seal 62 to seal 1 for good.

**Cause.** The limit of DISK-4. Unreadable sectors then passed for a torn end, and nothing rebuilds an index from the seals.

**Fix.** An index is doubted like the log: it is given up only when the others can mend it.

**Cost.** A validator with a truly bad sector in an index that its start reads stays down until enough peers are heard. One with no peers needs a backup.

**Replaced** by [NODE-21](NODE-21-menders-that-gave-up-too.md)'s fix, which never cuts an index. That rule and its cost are gone, and the test stays.

**Test.** `LongReadErrors.ALedgerKeepsTheSealsOfItsNewestIndex` fails without the fix.
