# NODE-50: an operator's dated file loses its path at the move to `data/renewed`

**Open.** No fix has been tried.

**Found by** the tester of the fixes of STORE-14, OPS-41 and NODE-32.

**How it shows.** A file such as `log-2027-01-07.txt` is afterwards only in `data/renewed`.

**Cause.** `is_stores_name` asks only that a digit follows the prefix.

**Test.** `FileSystem.AnOperatorsDatedFileIsNotTakenForTheStores` is expected to fail.
