# REPLAY-11: new terms or a stop reach the loans that a recovery lost

**Found by** the tester of the fixes of spreadsheets and recoveries. **It is open.**

**Steps.**

1. A bank sets terms of 4% and accepts a loan. It sets terms of 6% and accepts another.
2. A recovery loses both loans and the terms between them.
3. The bank confirms the recovery, and a clerk enters terms of 9% with a fee of 2%.
4. The borrower confirms.

Both loans come back at 9%, with the fee. The list of losses names the dropped terms, but no loan. If the clerk enters a stop at step 3, both accepted loans are returned, and listed as dropped.
If the clerk acts after the borrower has confirmed and the loans are back, they keep their terms.

Release 0.7 does this to the first loan, and the second waits. Since REPLAY-7's fix ended that wait, it happens to both.

**Cause.** This is from reading the code. New terms and stops pass the requests that wait after a recovery, on purpose. The borrower's lost payment is asked again only once it confirms, and takes the line's setting at its new position.

**Why it is open.** Either fix changes a rule that both sides' wallets, of either release, must apply alike, and neither was tried. A replayed acceptance could carry its old terms and pass a later stop. Or new terms could wait for the lost payments, for up to a day, which would not do for a stop.

**Until then,** a bank should enter terms only once its lost loans are back, and check their rates and fees.

**Tests.** The two `OpenBugOfLostLoans.*` in `tests/bugs/stories/lost_loans_test.cpp` are expected to fail.
