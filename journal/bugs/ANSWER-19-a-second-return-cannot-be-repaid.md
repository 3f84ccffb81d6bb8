# ANSWER-19: an invoice that is returned twice cannot be tried for more

**Fixed. Found by** the tester of the clients and their record, before release 0.6.

**How it showed.** A draw-and-pay was returned, repaid under its reference, tried again and returned again. A try for more was refused, with the advice to repay it and try again. The manual says to repay under the same reference. That got 200 `committed` as a repeat, even with `try_again`, and repaid nothing. The try was refused again.

**Cause.** A reference has only one committed repayment, but may have many draws. `ReturnedCash` lets a repayment under another reference spend other cash first, so `try_pair_again` still finds all of the invoice's cash.

**Fix.** `try_again` starts another round of a committed repayment if a later try has drawn under its reference, and that draw's cash has come back. The view then has `may_repay_again`, and the page offers Try again. Two copies would ask for the same round, so only one commits.

Two other ways were turned down unbuilt. Calling the first repayment `undone` would be false, and would let the retry of a file repay unasked. Letting a try for more draw afresh would draw for an invoice whose cash is there.

**Cost.** A look-up by reference shows the newest round of the repayment, as it does for a payment. History has every round.

**Tests.** `bug_ANSWER_19_*` and `RetriedPair.EachDrawThatComesBackCanBeRepaidOnceUnderItsReference`.

**The tester of the fix.** The fix was read, and no other form was staged. The test only lost its mark. The fix had [two faults](ANSWER-38-a-second-repayment-hid-the-first.md), which the judge's model found later.
