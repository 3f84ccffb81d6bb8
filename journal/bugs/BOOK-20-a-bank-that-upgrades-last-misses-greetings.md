# BOOK-20: a bank that upgrades last misses its borrowers' greetings

**Open. Found by** the tester of the third fix of [BOOK-5](BOOK-5-a-late-wire-was-booked-by-todays-loans.md).

**How it showed.** A borrower on 0.6 paid a bank that was still on 0.5. After the bank's upgrade, a late wire that had to pass over a newer loan was refused with `no_debt`, though the manual says that such a payment ends those refusals. A wallet from the bank's seed booked one.
No book is wrong. The clerk can enter the wire loan by loan, and the borrower's next payment ends it.

**Cause.** A [greeting](../greeting-a-bank.md) is noted as its row is read, and an upgraded wallet does not read its old rows again. A cure must fetch each borrower's newest row without showing a relay which rows are the bank's. None was tried.

**Test.** `Wires.ALateOnePassesALoanOfABorrowerThatWasUpgradedBeforeItsBank` is expected to fail. It clears the table that a store of 0.5 lacks.
