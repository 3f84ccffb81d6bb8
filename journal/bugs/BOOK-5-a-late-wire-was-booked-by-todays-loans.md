# BOOK-5: a wire that was booked late went by today's loans

**Found by** the tester of loans.

**How it showed.** A wire of ten days ago repaid a loan of today. A reversed wire could not be booked again behind a later one. After new terms with another time zone, a wire of `owed` left a day's interest.

**Cause.** Loans were taken by due date alone. Interest that later wires had paid was set against what had accrued by the earlier day. An undated wire took the day of the line's present terms.

**Fix.** `LoanBook::complete` passes over the loans that came after the day, and names a loan so that the books do so too. Later wires count first against what accrued later. An undated wire takes its day from the loans that it pays. If their calendars differ it states none, and each takes the day of the seal.
The rules that book a payback are unchanged, so history stays, and a borrower on 0.5 agrees.

**The second fix.** A payback can name one loan, so one that had to pass over a newer loan before two older ones got `no_debt`. Its details can now say what it passes over, and the books then take each loan by the same function as the split did.
That is packed in two bits of the loan's id that no id uses, so the ledger's format and its relation stay. It is used only where no name gives the same books, since a borrower on 0.5 takes such a payback for a plain one. That line is booked again at its upgrade, from the time of its last entry on.
One payback for each loan in one transaction would have suited 0.5, but an exporter's box holds only a few. The tests are `Wires.ALateOnePassesANewerLoanOnItsWayToTwoOlderOnes` and `LoanBookUpgrade.BooksAgainWhatAnOlderReleaseTookForAPlainPayback`.

**Tests.** `Wires.OneThatIsBookedLatePassesOverTheLoansThatCameAfterItsDay`, `Wires.OneThatIsReversedCanBeBookedAgainBehindALaterOne` and `Wires.WhatLoansOweSettlesThemWhateverTheirTimeZones` fail on 0.5.

**The tester of the second fix** confirmed that a borrower on 0.5 books such a wire on other loans than its bank, and shows its loan as `P0-191`. That is weaker than before, and the changelog says so. After its upgrade the two agreed to the cent, with a reversal in between.
But 0.6 refused that borrower's true extract, for its loan's id. Extracts and receipts are now respelt before they are checked (`bug_BOOK_5_*`). The other way round, 0.5 refuses `passes` with a clear error, also in the receipt of any refused wire, so such a reader needs 0.6.
The test and the model are stricter, since the model no longer excuses a refusal.

**The third fix** makes the two releases agree. A payback says that it passes only to a borrower that is [known to read that](../greeting-a-bank.md). Any other gets a plain payback, which both releases book by one rule.

**Cost.** Until a borrower has paid its bank from 0.6, a payback that passes a loan on its way to several others is refused with `no_debt`, and the clerk enters it loan by loan. All copies of a borrower must be upgraded together, since one of them speaks for the rest.

**Tests.** `WiresOfAnOldBorrower.*`, of which the first fails if every borrower is taken to read the bits. With the real program of 0.5 as the borrower, a wire of 110.00 left the two sides with different loans before the fix. After it the wire was refused, two wires agreed to the cent, and the borrower's first payment from 0.6 lifted the refusal.

**The tester of the third fix** sent some 680 random paybacks, among reversals and extensions, to a borrower on the real 0.5. Both sides had the same principal on every loan after each burst. The greeting held for light and hosted wallets, refunds, new keys at either side, restarts and a wallet from the seed. It is missed by [a bank that upgrades last](BOOK-20-a-bank-that-upgrades-last-misses-greetings.md).
By reading, nobody without a viewing key of the two can tell a greeting. The shorter nonce matters only where two attempts at the same entries draw the same 24 bits. Under one root their boxes then share a key.
The change of a loan's last index from 255 to 63 in `details_test.cpp` is right, since a transaction holds 64 requests and a static assertion says so. The real wallet refuses `P9-64`.
