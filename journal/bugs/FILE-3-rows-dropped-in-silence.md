# FILE-3: rows were dropped in silence

**Found by** the trial of files.

**How it showed.** A list that had been sorted with its headings drew 2 of 32 rows, and said that all had committed. Rows were also lost when all their values were in one cell, and between two ditto marks.

**Cause.** Whatever stood above the headings, or had nothing in the columns that are read, was taken for a note. A cell was suspected of holding a row only if it had a separator for every heading.

**Fix.** `Strays` judges each such row. It is a bad row if, cut at any separator, it has an operation's word, a number and a reference, or if it has a reference and an amount in their columns.
The preview counts the rest. A quoted cell of several lines is refused if it begins and ends as ditto marks would make it, holds such a row, or gives two requests once its quotes are taken for text.
Another sheet with such rows now makes the wallet ask which to read, so a sheet of examples cannot win over one with an unknown heading. Files that were joined with their byte-order marks, or end in Ctrl-Z, are read.

**Tried first.** Any text in the reference's column with a number in the amount's refused the title `Limit $1,000,000`, once that was cut at its commas. It would also refuse `Credit limit,500000`.
So a reference must have a digit, unless the table's own references have none.

**Cost.** A title that looks just like a request must be deleted or left out.

**Tests.** `Strays.*`, `Workbook.ARowThatWasPastedIntoOneCellIsNamed` and `Workbook.ASheetWithAnUnknownHeadingDoesNotLoseToAnExample` failed on 0.3.
