# SCREEN-1: an approver was told the wrong loans

**Found by** the tester of the page, on release 0.7, as item 7 of those notes. Item 5, the row's other half, is in [CLERK-3](CLERK-3-a-removed-clerk-still-acted.md).

**How it showed.** The reversal of a wire for several invoices was said to be "for the loans that were due first". The reversal of a waiver was called a wire, and its amount was only the principal. A new wire for several invoices showed only ids.

**Cause.** `web/subjects.js` knew `details.loan`, and neither `details.loans` nor `details.cause`.

**Fix.** It names every loan by its reference, and the payback by its cause. Approvals shows the whole sum that a reversal undoes. History and statements still show a reversal's principal, which is what moves the balances beside it.

**Test.** `bug_SCREEN_1_an_approver_is_told_which_loans_a_reversal_is_for`, in a browser, fails on 0.7.
