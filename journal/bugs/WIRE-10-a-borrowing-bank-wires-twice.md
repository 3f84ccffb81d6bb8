# WIRE-10: by the manual, a bank that had borrowed wired its repayment twice

**Found by** the trial that followed the manual.

**How it showed.** The borrower wired the money back, and the lender paid it that much cash. It could not repay until it accepted that payment, and was then told to wire again.

**Cause.** Any payment to a bank awaits that bank, and is followed by a wire. The manual gave only an exporter's order of steps, which is wrong for a bank.

**Fix.** The manual has the order for banks: the lender pays first, and the wire that follows the acceptance is the repayment. The exporter's steps say that they are not for banks.
For a payment from a bank, the page's dialog and the wallet's instruction say so too.

**Not chosen.** Leaving out the wire for the part of a payment that is set off would be wrong whenever the borrower has not wired first, as when the lender simply borrows back. The wallet cannot know which it is.

**Tests.** `test_a_bank_that_has_borrowed_wires_its_repayment_once` in `tests/api/wiring_test.py` follows the steps, and `test_for_a_banks_payment_the_dialog_says_that_its_wire_pays_back` is in `tests/browser/wiring_page_test.py`.
The trial's script has the old steps written into it, so it still fails.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The API's test fails without the instruction for a bank's payment.
