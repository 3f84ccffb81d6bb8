# FILE-6: other currencies and opening balances were drawn

**Found by** the trial of files.

**How it showed.** US dollars were drawn under "All amounts in Canadian dollars", `Currency: TRY` and six other titles. A row `JV-0301,Balance brought forward,52000.00` was drawn.

**Cause.** Currencies were a list of 45 codes and five adjectives. A total needed a reference with no digit, or had to be the sum of rows above it, which an opening balance never is.

**Fix.** Codes, and names in 16 languages, come from ICU. A full name counts anywhere in a title. A code counts after "in", in brackets, or in capitals in a title about money. After "Currency:" anything but dollars refuses the file.
A sheet's name is checked as a title is, and a currency on a group's first row holds for the empty cells under it. Words such as "brought forward" and "opening balance" refuse a row from any cell.
A subtotal is also known when its label has a digit.

**What is still written by hand.** ICU has no short names such as "sterling", and does not say which codes are also words. `ALL DRAWDOWNS` and `MILL SDN BHD` must not refuse a file.

**Cost.** A real draw that is described as "Opening balance" must be reworded.

**Tests.** `Currencies.ATitleMayNameAnyOfThem`, `Currencies.OneOnAGroupsFirstRowHoldsForTheGroup`, `Balances.OneThatIsBroughtForwardIsNamedInAnyCell` and `Workbook.ASheetsNameMayGiveItsUnit` failed on 0.3.
