# SHEET-26: a file that repeated another upload's row lost its order

**Found by** the trial of files. It came with [the first fix of SHEET-22](SHEET-22-two-uploads-of-one-long-file.md), and no release has it.

**How it showed.** A row that was added above one awaiting approval ran after it, so covered rows were refused. A row waited for an approval that only another file needed.
A long file that repeated one such row lost its order at a restart.

**Cause.** An import entered its rows at the end of the file of any unanswered row in its slice. That choice was not saved, so a restart could make another.

**Fix.** Each import enters its rows as its own file again. SHEET-22's wait stays, and now begins at the shared row itself, so that it does not hold the rows above.
Two imports can wait at each other's rows, but those are entered already and get their answers regardless.

**Not chosen.** Joining only at a file's first row would still put a row behind ones that only the other file has.

**Cost.** The joining had cured one form of [SHEET-27](SHEET-27-no-order-behind-another-uploads-row.md), which is back as in 0.3. Its test is now expected to fail.

**Tests.** In `imports_test.cpp`, `ARowThatIsAddedAboveOneAwaitingApprovalRunsBeforeIt` and the three after it failed before. `TwoLongFilesThatHaveEachOthersRowsBothEnd` guards the wait.

**A fault in this fix.** Its trial found that `pledger import` never ended for a file that repeated the held row behind which a long file was stuck. The import waited before that row, and so never counted it as awaiting approval.
It now passes rows that await approval. `ARowThatALongFileIsStuckBehindAwaitsApprovalInALaterFileToo` failed before.
