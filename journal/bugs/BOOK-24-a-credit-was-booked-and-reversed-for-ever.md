# BOOK-24: a credit was booked and reversed for ever

**Fixed. Found by** a sweep of `loan_sim`, whose seed 910349 never ended. No release had the bug, since credits are new in 0.6.

**How it showed.** A loan had been settled by a credit of 2.00. The bank then reversed an earlier payback of 1.00, so the credit should have been 3.00. From then on the bank's wallet booked a credit and reversed one every two seconds, and the borrower's wallet refunded each. The loan stayed open. It takes no fault.

**Cause.** The wallet saw two duties at once: to reverse the credit of 2.00, which no longer settled the loan, and to settle the 1.00 that the loan owed beside it. It sent both. Once the first credit was gone, the second was wrong in the same way.

**Fix.** A line gets no new credit while one of its credits awaits its reversal. Reversals then run out, and a new credit changes no other loan, so the duties end.

**Cost.** A loan is settled one commit later after such a correction.

**Tests.** `Wires.ACreditThatACorrectionMakesLargerIsBookedOnceMore` found 31 entries for 3 before the fix. The loans' seeded check waited without end for the wallets to rest, so a sweep hung and reported nothing. It now fails such a history.

**The tester of the fix** staged this on the real programs, with one copy of the bank's wallet and with two. The credit was reversed once and booked once more, as 3.00. In each run 18 random paybacks and reversals on four loans followed, and the second copy was killed once. The wallets always came to rest, and all showed the same loans.
