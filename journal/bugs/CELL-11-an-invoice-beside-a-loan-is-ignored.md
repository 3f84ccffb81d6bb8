# CELL-11: a row's invoice is ignored beside its loan

**Fixed. Found by** the tester of the clients.

**How it showed.** A wire's row named one invoice under Invoice, and another's id under Loan. The clerk confirmed that both columns were to be booked, and the wire went to the loan with no word. The result of a file that names invoices has both columns, with only `loan` filled in. So a clerk who corrected a refused row's `invoice` there paid the old loan. A single request with both gets 400.

**Cause.** `pack_stated` and `Checks::complete` look at the invoice only if the row has no loan.

**Fix.** A row with both is bad unless its loan is that invoice's. A result has both columns, so refusing every such row, as a single request is refused, would have made results unfit to upload.

**Test.** `bug_CELL_11_` in `tests/bugs/clerk_bugs_test.py` failed before.

**The tester of the fix** uploaded results of mixed files again, as CSV and as a workbook, and one with a corrected wire. None had a bad row. An invoice in another case beside its loan was taken, and an unknown loan or another invoice was refused by name. The commit only took the mark off its test, and no promise became weaker.
