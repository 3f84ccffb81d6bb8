# TEST-8: the benchmark of the peak ran out of file descriptors

**Found by** measuring what the fixes cost.

**How it showed.** Every run of `bench/one-machine roomy` failed with an empty summary.

**Cause.** The benchmark divides its wallets among drivers by the limit on open files, and counted two files for each store. The marks and the reading back of new pages had made that five.

**Fix.** It counts five, and the summary keeps the program's last error.

**Test.** `test_wallets_are_divided_by_the_files_that_they_hold` had not ended after a minute before the fix, and takes ten seconds with it.
