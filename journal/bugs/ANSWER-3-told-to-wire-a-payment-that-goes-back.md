# ANSWER-3: a clerk was told to wire a payment that goes back

**Found by** the tester of known issues, and by the tester who recorded clients' calls.

**How it showed.** A second copy's acceptance was on its way while the first copy stopped the line. The borrower was told `returning`, and then the clerk was told to wire 900,000.00.
A copy that was cut off from the ledger also went on saying "you wire" after the other copy had cancelled the acceptance.
Reading the code found a third form. A file's `accepted_by_others` ignored cancellations, so `wallet import` exited 0 for a file whose acceptance nobody should wire.

**Cause.** An order to wire went by who had entered the acceptance, and by whatever the wallet happened to have read.

**Fix.** `wiring_of` says `you` only if the call has [fresh books](../fresh-books.md), and the payment was still `awaiting` when the acceptance committed. Requests, history, a file's counts and its result all go by that.
The store that sent a late acceptance cancels it unasked, and tries again whenever it has the cash. No other store does, since 0.5 may have had it wired.
The ledger is read as before, so old books keep their meaning. A late acceptance that 0.5 had saved still says `you`.

**Cost.** The call that enters an acceptance costs no more. Each later call that would say `you` waits for one Confirm and its seal, and gets `catching_up` in an outage.
The borrower sees `accepted` between the late acceptance and its cancellation. That lasts one transaction, or longer if the bank has spent the cash.
Before format 3 there is no `cancel`, so the payment stays accepted and `wire.by` is `unknown`.

**Tests.** `OrderToWire.*` in `old_books_test.cpp`. `LineOrder.AnotherCopysAcceptanceThatIsOnItsWayAtAStopLendsNothing` replaces the test that required the loan.

**The promise check** met such a cancellation in a storm, and took it for a request that nobody had entered. It now allows one only once, and only for an acceptance that a stop or a cut overtook.

**The tester of the fix** killed the copy between its late acceptance and the seal, and also resumed the line before that acceptance arrived. Nobody was told to wire, and each payment went back. The replaced `LineOrder` test no longer checked that the acceptance committed, so it could pass without the race. It does again.

With the marking of late acceptances and the need for fresh books switched off, that test and three of `OrderToWire` failed. The other two passed: one guards against cancelling too much, and one is about a file's count, whose fix was left on.

As second reader, the tester found the judge's model stricter than before. It allows an unasked `cancel` only of a late acceptance, requires one when there is cash, and forbids an order to wire.
The promise check is as strict as before for all that it judged then. It is weaker than the model on the new case: it allows the cancellation but does not require it, and the change adds no check that nobody was told to wire that payment.
