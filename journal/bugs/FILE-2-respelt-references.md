# FILE-2: an export that was saved again was drawn twice

**Found by** the trial of files, with LibreOffice. The workbook from 0.2 was a known issue.

**How it showed.** `000417` came back as `417`, `2027.10` as `2027.1`, and `11/4` as `11/04/27`, and each was drawn again. A workbook whose format shows `A17` as `INV-A17` was drawn again after the upgrade from 0.2.

**Cause.** A new reference was enough to make a row new. Only rows marked as entered were checked against the wallet, and a date needed a year of four digits.

**Fix.** A new row is refused if a request with its operation, amount and counterparty has a like reference: see [no-guesses-in-files.md](../no-guesses-in-files.md).
The value that a workbook stores for a reference counts as one of the row's other cells. Dates with short years, times, and more names of months are known as damage.
A numeric reference such as 2027.000001 is refused, where it used to be rounded as an amount is.

**Cost.** Honest twins, such as `2027.1` and `2027.10` of one amount, need the clerk's word. A reference that really is `11/04/27` needs an apostrophe before it, as `11/04/2027` did.

**Left at first.** Two uploads that were checked at one moment did not see each other: see [CLIENT-17](CLIENT-17-two-uploads-at-one-moment.md).

**Tests.** Four of the five `Lookalike.*` tests failed on 0.3, and the fifth guards against needless refusals. So did `References.DatesAndTimesAreKnownInEachFormThatSpreadsheetsSave`,
and in `spreadsheets_test`, `test_an_export_that_was_saved_again_is_not_drawn_again` and `test_a_workbooks_reference_is_also_known_by_what_it_stores`.
