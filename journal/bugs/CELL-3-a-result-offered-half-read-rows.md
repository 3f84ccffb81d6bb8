# CELL-3: a result offered half-read rows for upload

**Found by** the tester of files.

**How it showed.** A clerk put right what a left-out row's reason named, and uploaded the result. An invoice of 990.00 in a file in cents drew 99,000.00, a row in euros was drawn as dollars, and a payment lost its due date.

**Cause.** A row with a flaw in its look or its cells is read no further, so no unit, answer or loan column reached it. The result gave its raw cells under headings that mean dollars.

**Fix.** Such a row is marked as half read. So is one whose unreadable sum is in another unit, and one that fills a loan column which its operation does not take. Its result has the operation `see-source` and no amount, and an upload refuses it by name.
Every other left-out row is fully converted, now with its details even if its reference is bad.
A result also showed a split payback as a wire. That ended when a wire's row came to be saved as the clerk gave it.

**Not chosen.** Reading on past the flaw cannot work for a row whose cells have moved, and would ask about rows that are left out anyway.

**Cost.** Those rows are corrected in the source file. The left-out rows of imports that 0.5 saved stay as they were, since nothing tells which were half read.

**Test.** `Months.ACorrectedResultGivesTheRequestsThatItsSourceMeantOrIsRefused` failed with the reader of 0.5.

**The tester of the fix** found one more form. A row that left both its operation and its bank empty, as under a first row that has them, lost its due date in the result. It now keeps the date, and such a row with interest is marked `see-source`.
`DueDates.ARowWithNoOperationAndNoBankKeepsItsDateForTheResult` failed first.
