# TURN-3: a payment went out though its draw was rejected

**Fixed. Found by** the tester of requests.

**How it showed.** One clerk or file entered a `draw` and a `pay` with the same reference and amount, and the firm held other cash. The draw was refused or rejected, and the payment committed. From two clerks the payment was `withdrawn`, as the manual says.

**Cause.** `Desk::tie` did not tie a payment to a draw of its own lane, since the judge keeps a lane's order. But order is not dependence: run one by one, a payment after a refused draw takes other cash.

**Fix.** The desk ties every payment to its open draw. Across lanes the payment is blocked until the draw's seal, as before.

In one lane that would have been a new bug. A blocked payment holds up the lane's next draw, so a file of draws and payments would take a turnaround or two for each invoice. This is from reading, and that design was not built. Instead the judge ties the two by a counter, which the draw gives and the payment needs (`judge_ties.cpp`). The rules for passing, waiting and dropping then do the rest, and both can share a transaction whether the draw commits or not.

**A second fault that the model found.** A refused draw and a withdrawn payment in one transaction looked like a draw-and-pay of release 0.4, so the payment was shown as `refused` with the draw's reason. The tester had seen that once, at a second copy. Every copy now notes such a payment as single when it reads it, on any ledger of format 3 or later.

**Cost.** Each tied draw has one more stake. Other requests cost one look into an empty set. A file of 100 draws and payments, half of them refused, is answered within 8 s of virtual time.

**Tests.** The three of `PaymentBehindItsDraw` failed before the fix. The model had the same exception as the desk, and has lost it. `RetriedPair.APlainPaymentIsWithdrawnIfItsClerksOpenDrawIsRefused` had asserted the bug. `Paired.APaymentThatWaitsForItsDrawsApproverIsNoSlowAnswer` now expects one transaction's wait, where it allowed two.

**The tester of the fix** found that it had made a new bug. Thirty invoices, each a draw and a payment, to three banks in turn took 48 s where 0.7 took 5, and a stream of them fell behind without bound. Release 0.7 had gathered the payments by bank, by sending them ahead of their draws. Now each waited for its draw, which could not pass the payment above it, so every row had a transaction of its own. My test had only one bank.

A tied draw now counts as having its payment's counterparty, and a tied payment no longer bars later draws, just as with a draw-and-pay. That file takes eight transactions in place of sixty. `PaymentBehindItsDraw.TakesNoTransactionAtEachChangeOfBank` failed before this.

The model's seed 12315 then showed the payment as half of a pair between its receipt and its seal. One that waits for a draw now counts as single from its entry.

**A retry drew and did not pay.** The tester of the fix found it. A payment behind a refused draw used to be `refused`, and is now `rejected`, which `--try-again` skips. Asking for rejected rows did the opposite, and paid with other cash. A payment that fell with the draw above it is now taken exactly if that draw is, or has been tried again by itself. The page asks the wallet which rows a retry takes, so it follows. The same tester saw a failed draw and a separate, rejected payment shown as a `pair`. Such a payment is now noted as single too, though not if release 0.7 read its seal. The four stories of `import_fallen_rows_test.cpp` failed before, as did that of `as_stated_test.py` for the page.
