# EPOCH-21: a lost repayment spends other cash than it had

**Open. Found by** the testers of the loans' fixes, before release 0.6.

**How it showed.** A borrower with `repay-unasked` on had 1,000.00 of cash from a returned payment. A recovery lost a payback of 339.96, its unasked repayment, a clerk's repayment of 300.00, and the payback's reversal.
The borrower had had 1,600.00 drawn and 700.00 in cash. The bank confirmed first, and the borrower ended with 1,900.00 and 1,000.00. If the recovery loses nothing, both stay.
Under random load, three recoveries of three changed such a borrower's drawn amount and cash alike, by 339.96, 249.70 and -29.62. The last had no reversal. The net debt was the same each time, and a repayment or a draw puts it right.

**Cause.** Unasked repayments are made anew, and not asked again. So a payback's cash can still be there when a clerk's lost repayment comes back, though it had been repaid by then.
The last line of `PaybackCash::apply` takes whatever the other cash does not cover from the oldest payback, and the cash of returned payments is kept apart. So the repayment spends the payback, whose refund then draws again. The reverse happens where a repayment had spent a payback's cash.
This is a form that the fix of [ANSWER-17](ANSWER-17-a-recovery-refuses-a-wired-invoice.md) missed. No fix was tried.

**Test.** `bug_EPOCH_21_*`, which is expected to fail.
