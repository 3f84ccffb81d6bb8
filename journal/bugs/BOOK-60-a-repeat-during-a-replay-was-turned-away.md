# BOOK-60: during a replay, a repeat was told that nothing had been entered

**Fixed. Found by** the outside check, on real processes of 56b4fe89.

**How it showed.** A recovery lost a loan, and a wire that had named its invoice. The bank's program sent the wire again unchanged. It got 404 until the loan was back, then 409, and then `committed`. The API promises that a 4xx entered nothing, so the program could have booked the wire again under a new reference. Extensions, repricings, write-offs, reversals and write-backs did the same.

**Cause.** The API completed a call from the books before it compared it with the saved request. The books lacked the invoice, or the payback that was to be reversed. Once the loan was back it had a new id, while the saved request kept the old one until its turn.

**Fix.** A repeat is completed from the request that it repeats. An invoice is the one that the request had named if the payment with that id has its reference, or is lost and awaited under it. Ids are compared as they are now, and the repeat gets those of the saved request.

The outside check then found one more form. A repeat that was waiting for its answer while the replay gave the request new ids was compared with those at the end, and got 409. A request now remembers what it said before.

**Tests.** `Replaying.ARepeatThatNamesALostLoanOrALostMistakeIsNeverTurnedAway` repeats seven calls every 200 ms, until all are back. `ARepeatThatWaitsWhileItsLoanGetsANewId…` has the last form.
