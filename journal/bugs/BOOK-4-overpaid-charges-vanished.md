# BOOK-4: charges that turned out to be overpaid vanished

**Found by** the testers of loans and of the wallet.

**How it showed.** A borrower still paid the fee of a cancelled loan, and late margin that an extension had forgiven. Interest that was wired after the principal was in no total.

**Cause.** `owed` cut each charge off at zero. A statement added its totals up from the loans, and charges that came when no loan owed anything were on none.

**Fix.** What a loan has been paid beyond its terms is shown to both sides as `beyond_terms`, and counts against `owed`. Once that credit covers the rest, the loan earns no more. A statement's totals come from its paybacks, and it shows what no loan has as `unallotted`.
All of this is worked out when a report is read. So past periods are put right, nothing stored changes, and no principal moves.

**Not chosen.** A bank may reckon interest or fees itself, and the ledger cannot tell those from an overpayment. So there is no credit for a kind of charge that the terms do not have.
Refusing a cancellation over paid charges would have mended one case of three.

**Cost.** A bank whose own interest is above its terms' now sees a lower `owed`.

**Tests.** `Wires.TheFeeOfACancelledLoanCountsAgainstWhatIsOwed`, `Wires.LateMarginThatIsForgivenCountsAgainstWhatIsOwed` and `Wires.InterestThatComesAfterThePrincipalIsInTheStatementsTotal` fail on 0.5.

**The tester of the fix** found that the credit lasted only until the next wire. A borrower wired the 1,985.00 and then the 1,010.00 that its two loans owed, and was shown 15.00 as owed on the second. The last wire had gone first to the principal that the credit covered.
A wire now passes over that principal, by naming its loan as a late wire does. `WiresAfterACredit.WhatTheNextLoanOwesSettlesIt` failed before that.
One name was not enough for a wire that pays two later loans, and principal of the size of the credit stayed outstanding for good.

**The second fix.** A wire can now [say that it passes over credits](BOOK-5-a-late-wire-was-booked-by-todays-loans.md). And once a credit covers all that its loan owes, the bank's wallet settles the loan by a payback of its own, which the books take out of the charges paid. Only a payback can do that, since principal is cash in the pool.
It is judged in its turn, so it is refused if the credit has gone. If a later correction takes the credit away, the wallet reverses it.
Spending every credit at once, on any loan of the line, was not chosen: a bank whose own interest is a cent above the terms' would then have its last payback refused. Adding the credit to the next wire needs a charge below zero, which the ledger's format cannot hold.
It costs a transaction for each such loan, and waits while the bank lacks the cash. The tests are `WiresAfterACredit.*`.

**The model** then got credits, wires of what is owed, and acceptances at both copies. Of 6,700 fresh histories two failed. In one, a credit that a correction booked again kept its old day, which cost a cent. The other was a mistake of the model.
With both mended, 4,200 fresh ones had no failure. The model has no loans between banks.

**The tester of the second fix** found three bugs in the seconds before the wallet spends or reverses a credit: [BOOK-14](BOOK-14-a-recovery-reopened-a-loan-behind-a-credit.md), [BOOK-15](BOOK-15-a-payback-overtakes-a-credit.md) and [BOOK-16](BOOK-16-a-stale-credit-misled-a-wire.md). Cancelling a settled loan came out right at both sides, and a borrower on 0.5 saw the loan as repaid.
The tests are as strict as before, except that `Wires.LateMarginThatIsForgivenCountsAgainstWhatIsOwed` now waits 30 s for the wallet. The manual had dropped its warning of BOOK-15. The model's 100 histories in CI spend only three credits.
