# SHEET-23 to 25: more headings, totals and titles that were read wrongly, or refused needlessly

**Found by** the trial of [the fixes before](SHEET-12-the-readers-fourth-round.md), with 435 files.

| Id | How it showed | Fix |
| --- | --- | --- |
| SHEET-23 | `Birch, Inc` unquoted drew the column `Total Due (USD)`, as on 0.3 | A heading with a word of money is of money unless it has a word of another sense. The list of allowed endings, which failed on the unsafe side, is gone |
| SHEET-24 | Closing rows such as `Total 17001` were drawn if they did not add up to all the others, as on 0.3 | Several such rows that close a file of other references are totals |
| SHEET-25 | Sound rows with a `Unit Price` of `$4.50/lb` were refused | A price with its unit counts as a number |
| SHEET-17 | `All prices in local currency` and `Divide all amounts by 100` were drawn as dollars | Those wordings are refused |

**What this left.** The trial's files with an unexpected outcome fell from 140 to 82, and none was added.

- Seven have customers' totals that neither add up nor are called "total", such as `Balance C-1001`. The same words name real invoices, so only a sum can tell. This is SHEET-24's remainder, and its test was expected to fail.
- Thirty have titles that give a unit in other words, some of them English, which is SHEET-17.
- Forty-five sound files are refused, most for a harmless title such as `Amounts in USD - HK office`. The message names the cell, and the clerk must reword or remove it. Each earlier loosening of those rules drew wrong money, so we left them.

**A test that changed.** A control accepted two closing rows `Total 1001` and `Total 1002` that missed the sum, which is SHEET-24 itself. It now requires their refusal, and still accepts `Balance C-1001`.

**Tests.** In `wording_test.cpp`, `AHeadingOfMoneyShowsAShiftWhereverItsWordStands`, `SeveralTotalsThatCloseAFileNeedNotAddUp`, `APriceWithItsUnitIsNoShift` and `AUnitIsKnownAsReportsGiveIt` failed before.

**SHEET-24 is fixed** by [profiles](../files-by-profile.md): a reference that is written like a label among codes is a question, whatever its word. The tests are `Wording.*ThatAddsUpToNothingIsAskedAbout`.
