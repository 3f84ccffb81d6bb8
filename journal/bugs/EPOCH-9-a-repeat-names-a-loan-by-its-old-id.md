# EPOCH-9: a repeat that names a loan by its old id is told that nothing was entered

**Fixed.** Found by the tester of the fix for EPOCH-2.

**How it showed.** A recovery loses a payment, and a payback or an extension that names it with `loan`. The wallet asks for that again under the payment's new id, and it commits. A program that repeats its own call then gets 404 `not_found`, which means that nothing was entered. The reference is taken, so nothing is booked twice under it.

**Cause.** `Engine::restate` changes the request's details. The repeat no longer has the same content, so the desk checks it as a new request, and the old id names no payment.

**Fix.** `Arrivals` keeps each lost transfer's new place for good, in one small row. Where a call's `loan` names no payment, the API follows those rows to its present id.

**Test.** `ARepeatThatNamesItsLoanByTheOldIdGetsItsAnswer`, which was seen to fail without the fix.

**The tester of the fix** got the answer to such a repeat at a wallet that had crashed while it waited. The old id serves only in the `loan` of a request, so `GET /v1/loans/{id}` does not know it. The manual now says so.
