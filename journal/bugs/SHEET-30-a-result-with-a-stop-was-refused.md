# SHEET-30: the wallet refused its own result if the file had a stop or a resumption

**Found by** the trial of the record of requests. Release 0.3 has it too.

**How it showed.** A bank uploaded a file's result, as CSV or as a workbook, and got 422 with `the amount "0.00" is zero`. Nothing was entered.

**Cause.** A result gives those two operations the amount 0.00, and the reader took only an empty cell for none.

**Fix.** For a stop or a resumption, the reader takes zero for no amount. Other operations still refuse it. It costs nothing.

**The same mistake elsewhere.** The apostrophe with which a CSV result guards a reference took one of 64 bytes past the limit. Such a cell is now read without it.
The trial of this fix found that the search for totals still took the zero for an unreadable amount, and so doubted the next row. Both now ask one function.

**Not chosen.** Writing an empty cell would leave the results that clerks have already saved unreadable.

**Tests.** `Cells.AStopOrAResumptionMayHaveTheZeroThatAResultGivesIt` and `TheGuardOfAResultDoesNotMakeTheLongestReferenceTooLong` failed without the fixes.
