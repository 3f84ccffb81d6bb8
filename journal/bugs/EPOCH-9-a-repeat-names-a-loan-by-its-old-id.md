# EPOCH-9: a repeat that names a loan by its old id is told that nothing was entered

**Open.** Found by the tester of the fix for EPOCH-2.

**How it shows.** A recovery loses a payment, and a payback or an extension that names it with `loan`. The wallet asks for that again under the payment's new id, and it commits. A program that repeats its own call then gets 404 `not_found`, which means that nothing was entered. The reference is taken, so nothing is booked twice under it.

**Cause.** `Engine::restate` changes the request's details. The repeat no longer has the same content, so the desk checks it as a new request, and the old id names no payment.

**What would fix it.** Keep each lost payment's new id for good, and translate an old id where a call names it. `Arrivals` forgets them once nothing waits.

**Test.** `ARepeatThatNamesItsLoanByTheOldIdGetsItsAnswer` is expected to fail.
