# ROW-5: a correction of a row that still waited got no retry

**Found by** the tester of the fixes of spreadsheets and recoveries. It came with ROW-1's fix, so no release has it.

**How it showed.** A file of 100,000 rows ended with a draw of 50,000. While the file was being entered, a clerk uploaded that row as 5,000. The 50,000 was refused.
The correction's retry then got `no_change`, and the long file's retry drew 50,000.

**Cause.** An upload saved a correction only if a request held the reference. A row that waits in an earlier file is no request yet.

**Fix.** The index of a file that is being entered has its references. An upload's row whose reference only another such file has is saved as a correction of the first round.

**Not chosen.** A correction could be saved when its row is entered and meets a conflict. But a waiting row would then outrank what a clerk had stated after its upload, by hand or by sending an older file again.

**Cost.** A file that is being entered keeps one more hash in memory for each row. A new row of an upload looks once more for a saved correction. Neither was timed.

**Limits.** These two are from the code, and have no test. If a clerk enters the reference by hand while both files' rows wait, and that is refused, the later file still offers its row as corrected. And a correction that is uploaded while a retry of its row waits is outranked by that retry, and must be uploaded again.

**Tests.** `CorrectedRows.ACorrectionCountsThoughItsRowStillWaitsInAnEarlierFile` fails without the fix. `AFileThatStillWaitsCanBeUploadedAgainToGoBackToIt` guards the way back.
