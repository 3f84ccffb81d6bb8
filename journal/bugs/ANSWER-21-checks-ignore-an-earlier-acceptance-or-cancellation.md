# ANSWER-21: checks at entry ignore an earlier acceptance or cancellation

**Fixed in part. Found by** the tester of the clients' record, before release 0.6.

**How it showed.** One file accepted a payment and then extended its loan. The file was refused, since the payment "is no loan". Another file cancelled the acceptance of INV-9 and then had a wire for INV-9. Both rows committed, the command exited 0, and the wire paid the interest of INV-7. With a file for each row, the extension commits and the wire is a bad row. The manual says that rows take effect as they would one by one.

**Cause.** `check_extension` in `loan_rules.cpp` and `loan_of_invoice` in `loan_requests.cpp` go by the books at the upload. The fix of ANSWER-18 added `ComingLoans`, but the first does not ask it, and it knows only the loans that earlier rows open, not those that they end.

**Fix.** The judge decides in the request's turn whether a payment is a loan, by the counter `is_loan`. An acceptance gives it. An extension, a cancellation and a payback that names a loan need it, or are refused with `no_debt`. So they also wait for an acceptance above them that awaits approval, and a wire behind a rejected acceptance pays no other loan.
The checks at entry ask `ComingLoans`, which now knows cancellations too.
At first a cancellation took the counter. But a held wire whose loan is cancelled after its entry is meant to end as one that needed no approval, and a test says so. So only a cancellation that came first keeps a wire out, at its entry.

**Cost.** A request that names a loan waits for that loan's acceptance, if it is under way. Judging it reads the payment from the store.

**The second fix.** A wire named an invoice that an open wire before it would settle. Alone it gets 404, but behind that one it committed, and paid the next loans. The request kept the loan's id and not that an invoice had named it, and a wire may name a settled loan by its id.
A payback's request now keeps that, as `Details::is_by_invoice`, and `Lending::complete` refuses it with `no_debt` if its loan is settled by its turn. The ledger, a file's id and the comparison of repeats never see the mark.
Foreseeing it at entry was not chosen. The earlier wire may yet be rejected, and another copy's is not known there.

**What is left.** No fix was tried for this. A file cannot reverse its own payback, or undo its own write-off. The row is bad and nothing is entered. A reversal states the payback's id, which only a seal gives.

**The same tester's lead.** A retry skipped the rows that had ended as `not_entered`, and a second retry had the id of the first, so such a row could never get in from its file. A retry now takes them, and its id counts the rows that were turned away. They are held against lookalikes again, since a clerk may have entered one by hand. A file shows such a row's outcome once it has come in.

**Tests.** `bug_ANSWER_21_*`, `EarlierRows.*`, of which one is expected to fail, `Wires.*ForAnInvoice*`, and `RowEndings.ARetryTakesARowThatWasNotEnteredOnceItsCauseHasGone`.

**The tester of the fix** had a recovery lose an acceptance at one copy and a wire for that loan at another. The wire came back on the right loan, though its copy confirmed first. Random loads with faults and across the upgrade showed nothing new.

**The tester of the repair** uploaded an acceptance that awaited approval and a wire for its invoice, and killed the wallet. After an approval the wire paid that loan. After a rejection it got `no_debt`, and paid no other. Entered singly, such a wire passes the held acceptance, and gets 404 by invoice or `no_debt` by the loan's id.

**The tester of the second fix** entered paybacks by invoice in files and singly, behind reversals, with retries, at a copy from the seed, and with a borrower on 0.5. No sound one was refused. The refusal did not name a settled invoice among its causes, and now does. The test that lost its mark is stricter than before.
