# BOOK-6: a refund took the wrong cash, or none

**Found by** the tester of loans.

**How it showed.** A reversal on a closed line never ended, though the borrower held the cash of the payback that replaced it. On a full line the refund drew on another bank's room. After two paybacks were repaid in one sum, it spent another invoice's cash.

**Cause.** A refund counted only the cash of its own payback. A repayment spent a payback's cash only if it had just that amount.

**Fix.** A refund spends what is left of all that bank's paybacks before it draws, and those are kept from unasked repayments meanwhile. A repayment that matches no payback spends the oldest. It spends none if it has the reference of a draw that was never paid out, and none that the wallet is to repay by itself.
Each payback's cash is saved with its bank, which is looked up once for those of 0.5.

**Cost.** Cash has no name, so a repayment of other cash under a new reference makes a later refund draw more than it had to. Another copy that has not read the reversal may still repay with an older payback that this one counts on.

**Tests.** `Loans.AReversalOnAClosedLineIsRefundedWithThePaybackThatReplacesIt`, `Loans.ARefundDrawsNothingWhileItsLineHasAnUnspentPayback` and `Loans.ARefundLeavesOtherCashAloneThoughPaybacksWereRepaidInOneSum` fail on 0.5.
