# ANSWER-21: checks at entry ignore an earlier acceptance or cancellation

**Found by** the tester of the clients' record, before release 0.6.

**How it showed.** One file accepted a payment and then extended its loan. The file was refused, since the payment "is no loan". Another file cancelled the acceptance of INV-9 and then had a wire for INV-9. Both rows committed, the command exited 0, and the wire paid the interest of INV-7. With a file for each row, the extension commits and the wire is a bad row. The manual says that rows take effect as they would one by one.

**Cause.** `check_extension` in `loan_rules.cpp` and `loan_of_invoice` in `loan_requests.cpp` go by the books at the upload. The fix of ANSWER-18 added `ComingLoans`, but the first does not ask it, and it knows only the loans that earlier rows open, not those that they end.

**Test.** `bug_ANSWER_21_*`.
