# BOOK-34: after a recovery, a repayment waits for the cash of a reversed credit

**Fixed** by [replaying duties from the record](../replaying-duties.md). The rest of this file is as of release 0.6.

**Found by** the tester of the fix of [BOOK-31](BOOK-31-requests-wait-for-a-credit-that-never-comes.md). The programs from before that fix do the same.

**How it showed.** A bank's payback overpaid a fee, and its wallet settled the loan's last 2.00 from that credit. The borrower repaid all its cash, which was 100.00. The bank then reversed the payback, and its wallet reversed the credit. A recovery lost all that, and both confirmed.
The confirmed repayment stayed `pending`, and so did the borrower's later and new draws and repayments, and the bank's later and new paybacks on that line. With a repayment of 98.00, everything came back.
By the code the wait ends after a day, and the repayment is then refused unless other cash has come.

With `repay-unasked` on, no clerk need spend the cash. The wallet's own lost repayment of the credit waits, and holds up the borrower's repayments and the bank's paybacks. Draws pass.

**Cause.** The payback from a credit is a duty, so it is not asked again. The reversal comes back before the timer's next turn, and the credit is never made. The repayment lacks 2.00, and `Arrivals::awaits_any_before` keeps it waiting for the credit. The refund waits behind the repayment, and the bank's paybacks wait for the refund.

**A fix to try.** The bank could make a lost credit again before it sends a correction that had come after it. None was tried.

**Test.** `test_BOOK_34_…` in `tests/bugs/lost_credit_bugs_test.py`, which is expected to fail.
