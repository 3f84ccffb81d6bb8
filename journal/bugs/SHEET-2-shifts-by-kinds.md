# SHEET-2 and SHEET-3: the check of shifted rows refused sound exports, and missed other shifts

**Found by** the trial of the fixes of REC-1 to 4.

**How it showed.** With `Exempt` under VAT in each row, [REC-2](REC-2-a-comma-in-a-name.md)'s fix refused every row. And `Citibank, N.A.`, `March 1, 2027` or a missing date still drew a neighbouring column.

**Cause.** That fix looked at one column, and asked only whether it was odd. It never asked whether a shift would explain the row any better.

**Fix.** Its cases are replaced by one rule. Each cell is blank, text, a number or a date. A column expects what most rows of other shapes have, and a known heading outweighs one row.
A row is refused if joining two cells, or adding one, leaves fewer cells at odds with their columns and still gives an amount. A file whose writer gives empty last cells can hide no surplus.

**Limits.** Only the first 64 columns are compared. If every row has moved alike and no heading says what its column holds, nothing shows it.

**Test.** `Amounts.AShiftShowsInAnyColumnAndOddWordsAloneAreNone` failed before.
