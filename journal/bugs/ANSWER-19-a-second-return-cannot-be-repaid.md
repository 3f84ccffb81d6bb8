# ANSWER-19: an invoice that is returned twice cannot be tried for more

**Open. Found by** the tester of the clients and their record, before release 0.6.

**How it showed.** A draw-and-pay was returned, repaid under its reference, tried again and returned again. A try for more was refused, with the advice to repay it and try again. The manual says to repay under the same reference. That got 200 `committed` as a repeat, even with `try_again`, and repaid nothing. The try was refused again.

**Cause.** A reference has only one committed repayment, but may have many draws. `ReturnedCash` lets a repayment under another reference spend other cash first, so `try_pair_again` still finds all of the invoice's cash.

**Fix to try.** Let a repayment be tried again once its reference has been drawn after it, or let a try for more draw afresh.

**Test.** `bug_ANSWER_19_*` in `tests/bugs`, which is expected to fail.
