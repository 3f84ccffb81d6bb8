# SHEET-28: headings of money were misread both ways, and some closing totals were drawn

**Found by** the trial of files, in [the fixes before](SHEET-23-the-readers-fifth-round.md). The first two rows came with them.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `Birch, Inc` unquoted in every row drew the column `Account Balance` or `Approved Amount` | A word of another sense counted anywhere in the heading | It counts after the last word of money, or before `of` or `for`. `Subtotal`, `Totals`, `Net Value` and `Total Approved` are of money too |
| Sound rows with `500 kg` under `Total Qty`, `US$ 800.00` under `Invoice Value` or `kg` under `Price UOM` were refused, with advice that did not help | Such a cell was taken for the end of a name | Only in part. Units, incoterms and formulas of price are words. The refusal now gives a way out: delete the unused columns before the amount |
| Closing rows `Sum 17001` and `Sum 17002` were drawn, and so were `Total 17001` and `Total 17002` above a last row `Net` | Only `Total` was known, and closing rows were sought before `Net` was known for a sum | They are sought again after the sums, also as `Totals`, `Sum` and `Summe`. This can only add totals |

**Tried and not chosen.** A first version took measures and dollars for numbers after any column, and `Price Zone` and `Balance Aging` for
headings of words. It read more sound files, but drew the wrong column of some that had been refused: `12 cartons` may be the end of a
description, and a zone or an age may be a number. A wrong amount is worse than a refusal that has a way out.

A second version took them for numbers only next to a column of names. Its trial then had one row with `Birch, 2nd Branch` drawn for 12,003.00 in place of 1,121.00, so that was undone too.
Files with `500 kg` under `Total Qty` are therefore refused until that column is deleted. So are those with `800.00 Dr` under `Account Balance`, or `Yes` under `Totals Match`, which 0.3 read.

**Cost.** A sound file with words under a heading such as `Account Balance` is refused. A shift in every row goes unseen if numbers
stand under `Price UOM`, `Price Incoterms` or `Price Formula`.

**What this left.** Each had a test that was expected to fail.

- SHEET-28: a shift in every row is drawn if the rows also omit their last cell and the heading is not known to be of money, as `Gross` and `Outstanding` are not. Sound rows with words under such as `Price Zone` are refused until that column is deleted. No list of words can settle both. The whole fix is to refuse every file that can be read both ways, and to let the clerk state that its cells are in place.
- SHEET-24: one closing `Total 17001` that adds up to nothing is drawn, as it may be an invoice. So are closing rows that mix `Total` and `Sum`. The whole fix is to have the clerk vouch for every reference that mentions a total.

**Tests.** In `wording_test.cpp`, `AWordBeforeThatOfMoneyHidesNoShift`, `ACellThatSuitsItsHeadingIsNoShift`,
`ASoundRowThatSeemsShiftedIsToldAWayOut` and `ClosingTotalsAreKnownByOtherWordsAndAboveTheirOwnSum` failed before.
`TheEndOfADescriptionIsNotTakenForAMeasure` guards against the first version, and `TheEndOfANameIsNotTakenForAMeasure` failed with the second.

**Both are fixed** by [profiles](../files-by-profile.md), which deleted the words of money. `Birch, Inc` is refused by the space that only its comma has. Without that space, `Inc` is a word in a column that is not read, and so a question. So is `East` under `Price Zone`, which is read once confirmed. Measures such as `500 kg` need no question.
