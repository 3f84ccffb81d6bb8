# BOOK-39: the export of payments aborted a wallet

**Fixed.** It came with the fix of [PAGE-13](PAGE-13-reports-of-a-closed-day-disagreed.md), and was never released.

**How it showed.** [The testers of 0.7](../testers-of-0.7.md) ran the property about closed days with ten fresh rounds, and two of them aborted. `GET /v1/payments?format=csv` ended the wallet's process whenever it listed a loan that had a due date and over eight instalments. A clerk who may only view could cause that, and a loan that is repaid monthly for a year is enough.

**Cause.** A loan's row keeps only eight instalments, and the others are filed apart. Its standing at a past time needs them all, and checks that it has them. The export had begun to ask for each loan's due date as of the export's moment, and passed the bare row.

**Fix.** The export reads the filed instalments first, as the other reports do. Lists and single payments ask about the present, and read nothing more. No other caller passes a past time with a bare row.

**Test.** `PaymentsExport.HasTheDueDateOfALoanWithManyInstalments` aborted before the fix.
