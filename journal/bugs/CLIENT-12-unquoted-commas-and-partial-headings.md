# CLIENT-12: an unquoted comma or a partial row of headings changed an amount

**Found by** the trial of clients, in trying to break the fix of FILE-4.

**How it showed.** Under Drawdown and Repayment, `12,000.00` drew 12.00. An unquoted `1,100.00` in an earlier column drew 100.00 in place of 880.00. Fees were drawn under a second row of headings, `,,Fee,Amount`, once that was left out.

**Cause.** `000.00` passed for the zero that fills the unused column. A surplus cell was allowed if it was empty. A row of headings needed two known ones.

**Fix.** A zero that completes the amount before it is a split. `ShiftFinder` refuses a row with a cell too many, even an empty one, if a value stands where a shifted amount or reference would be.
A row is other headings if one of the table's own has moved into or out of a column of amounts, or if it has only words, one of them in such a column, and no reference.

**Not chosen.** Refusing every row with a surplus cell would refuse exports that end each row in a separator, and typed lists with a stray one.

**Cost.** A row with a stray last comma is refused if a number follows its amount and other rows have no such comma. It cannot be told from a shifted row.

**A row that also omits its last cell.** `12,500.00` before a column of fees, with no fee after it, is the same text as 12 with a fee of 500.00. Once any row shows that the file's writer omits last cells,
such a row is refused, and giving the amount two decimals settles it. `Amounts.WhereRowsOmitTheirLastCellsAFullRowMayHideAnUnquotedComma` failed before.
If every row has all its cells and the other rows have such amounts and fees too, the file is byte for byte a sound request for 12.00, and is read as one.

**Tests.** `Amounts.AnUnquotedCommaMovesNoOtherValueIntoTheirPlace`, `Amounts.HeadingsThatGiveOnlyTheChangedOnesPutRowsInDoubt`, and three changes in `changed_files_test`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). Both unit tests fail with the reader from before the fix.
