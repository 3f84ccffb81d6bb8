# CELL-2: loan columns had a second, laxer reader

**Found by** the testers of files and of the wallet.

**How it showed.** Interest of `40,625` was booked as 40,625.00, a merged cell twice, and an unquoted `1,625.00` as 1.00. 50 under `Fee ($)` became 50%, a cell that showed 7% became 7.49%, and `28-04-08` became a day in 2008.
Due dates were dropped under a heading that was nearly known, under two headings, and in a bank's payment to a bank.

**Cause.** To the sheet reader these were ignored columns. The pool read them afterwards with its own, shorter list of checks.

**Fix.** That reader is deleted. A form now lists its details, and the pool says only which rows take each. The sheet reader gives their cells the same checks of their look, of splits and of shifts as an amount, and one pass settles the number format of all sums.
It asks about a rival column, a heading that is nearly known, a short year that may come first, and two whole numbers that may be one with a decimal comma. None of those questions has a proposed answer.

**Cost.** Dates such as `25/03/27` ask once, and so does a rate of `7` before a margin of `2` in a file with commas.

**Tests.** These failed with the reader of 0.5: both tests of `Details`, `Paybacks.InterestIsReadAsAnAmountIs`, `Rates.ASumOfMoneyIsNoneAndTheReverse`, `DueDates.AShortYearMayComeFirst`, `DueDates.ABankMayBorrowFromAnother` and `Workbook.ALoansCellIsReadOnlyAsTheSheetShowsIt`.

**The tester of the fix** tried fees, interest and tenors under other signs and cell formats, unquoted commas and hidden columns. Each was read rightly, refused or asked about.
As second reader: `Rates.ThoseThatMayBeFractionsAsk` used to expect 0.065 beside 7 to be 0.065%, which is this bug. Its new form passes only if the wallet asks. `DueDates.TheWaysOfWritingOneDay` is as strict as before.
