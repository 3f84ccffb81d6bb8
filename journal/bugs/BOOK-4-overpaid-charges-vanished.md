# BOOK-4: charges that turned out to be overpaid vanished

**Found by** the testers of loans and of the wallet.

**How it showed.** A borrower still paid the fee of a cancelled loan, and late margin that an extension had forgiven. Interest that was wired after the principal was in no total.

**Cause.** `owed` cut each charge off at zero. A statement added its totals up from the loans, and charges that came when no loan owed anything were on none.

**Fix.** What a loan has been paid beyond its terms is shown to both sides as `beyond_terms`, and counts against `owed`. Once that credit covers the rest, the loan earns no more. A statement's totals come from its paybacks, and it shows what no loan has as `unallotted`.
All of this is worked out when a report is read. So past periods are put right, nothing stored changes, and no principal moves.

**Not chosen.** A bank may reckon interest or fees itself, and the ledger cannot tell those from an overpayment. So there is no credit for a kind of charge that the terms do not have.
The wallet could turn a credit into principal by a payback of its own. That would move cash with no clerk, for old history too, and a later reversal would have to undo it. Refusing a cancellation over paid charges would have mended one case of three.

**Cost.** After a wire of `owed`, principal of the size of the credit stays outstanding, and in the ageing, until the bank reverses the wire that overpaid and books it again. A bank whose own interest is above its terms' now sees a lower `owed`.

**Tests.** `Wires.TheFeeOfACancelledLoanCountsAgainstWhatIsOwed`, `Wires.LateMarginThatIsForgivenCountsAgainstWhatIsOwed` and `Wires.InterestThatComesAfterThePrincipalIsInTheStatementsTotal` fail on 0.5.

**The tester of the fix** found that the credit lasted only until the next wire. A borrower wired the 1,985.00 and then the 1,010.00 that its two loans owed, and was shown 15.00 as owed on the second. The last wire had gone first to the principal that the credit covered.
A wire now passes over that principal, by naming its loan as a late wire does. `WiresAfterACredit.WhatTheNextLoanOwesSettlesIt` failed before that.
One name is not enough for a wire that pays two later loans, and a payback of principal alone is not steered. Then the sum is owed again, and the excess stays in `beyond_terms`. `WiresAfterACredit.WhatTheNextTwoLoansOweSettlesThem` marks that as open. A cure needs credits to belong to the line.
