# PAGE-12: Undo acceptance fails for a loan that was partly set off

**Fixed.** **Found by** the tester of the fixes for clerks.

**How it showed.** A bank that owed another 200.00 accepted its payment of 500.00. Undo acceptance asked about $300.00, and then said "Not entered. P15-0 is a payment of 500.00."

**Cause.** `showLoan` in `web/loans.js` sent the loan's principal, which between banks lacks what was set off.

**Fix.** It adds the set-off, so it shows and sends the whole payment.

**Test.** `bug_PAGE_12_` in `tests/bugs/correction_bugs_test.py` failed before.
