# NODE-50: an operator's dated file loses its path at the move to `data/renewed`

**Found by** the trial of the fixes of STORE-14, OPS-41 and NODE-32.

**How it shows.** A file such as `log-2027-01-07.txt` is afterwards only in `data/renewed`.

**Cause.** `is_stores_name` asked only that a digit follows the prefix.

**The same mistake elsewhere** was worse, and was in 0.3 too. The store listed its files by their prefixes alone. So a validator that erased its ledger also removed an operator's `snapshot.tar` or `log-2027.txt`,
and the log took a file such as `spare-parts.txt` for its next segment and wrote over it.

**Fix.** A name is the store's only if it is one of its fixed names, or a prefix and twelve digits that begin with a zero. Whatever removes, renames or reuses the files of a prefix lists them through `list_own`, which asks that.

**What the trial of that fix found.** It first took any twelve digits, so `log-202701071200` passed for the newest segment, and the validator went blank as it did on 0.3. Hence the zero.

**Tests.** `FileSystem.AnOperatorsDatedFileIsNotTakenForTheStores` and `Log.AnOperatorsFilesAreNeitherReusedNorSetAsideNorRemoved` failed before.
