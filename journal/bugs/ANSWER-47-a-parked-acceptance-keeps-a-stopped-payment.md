# ANSWER-47: a parked acceptance keeps a stopped line's payment

**Fixed. Found by** the tester of the judge's fixes. It came with [the fix of ANSWER-42](ANSWER-42-a-row-that-books-a-loan-passes-a-held-one.md), so no release has it.

**How it showed.** A file had a wire that awaited approval, and below it an acceptance. A colleague stopped the line. The payment stayed `returning`, and its borrower without the cash, for as long as nobody decided on the wire.

**Cause.** A payment goes back only once its open acceptance has ended. That acceptance was certain to be refused, but it still waited for its turn among the line's loans.

**Fix.** An acceptance that is being refused books no loan, so it passes the parked rows.

**Test.** `ParkedAcceptance.DoesNotKeepItsPayment…` failed before the fix. The judge's model had not objected, since it excuses any payment that has an open answer.

**The tester of the fix.** On the real programs, the payment of the script that first showed it is returned. A refused acceptance still has to hold its stakes against the parked rows, so it skips only its turn among the loans and its wait for a stop.
Random files, approvals and kills on the real programs showed nothing wrong, and nor did comparing a file's outcomes with those of the same rows entered singly. The model still excuses a payment that has an open answer, so only the staged test guards this fix.
