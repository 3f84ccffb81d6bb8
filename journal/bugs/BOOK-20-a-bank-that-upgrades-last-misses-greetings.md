# BOOK-20: a bank that upgrades last misses its borrowers' greetings

**Fixed in 0.7, as the last section says. Found by** the tester of the third fix of [BOOK-5](BOOK-5-a-late-wire-was-booked-by-todays-loans.md).

**How it showed.** A borrower on 0.6 paid a bank that was still on 0.5. After the bank's upgrade, a late wire that had to pass over a newer loan was refused with `no_debt`, though the manual says that such a payment ends those refusals. A wallet from the bank's seed booked one.
No book is wrong. The clerk can enter the wire loan by loan, and the borrower's next payment ends it.

**Cause.** A [greeting](../greeting-a-bank.md) is noted as its row is read, and an upgraded wallet does not read its old rows again. A cure must fetch each borrower's newest row without showing a relay which rows are the bank's. None was tried.

**Test.** `Wires.ALateOnePassesALoanOfABorrowerThatWasUpgradedBeforeItsBank` is expected to fail. It clears the table that a store of 0.5 lacks.

## The fix in 0.7

Release 0.7 runs beside 0.6 and nothing older, and every wallet of 0.6 reads `Passing`. So a bank no longer looks for greetings, on any format, and refuses no payback for lack of one. The test above lost its mark.
A borrower still sends greetings on a ledger of format 3, since a bank on 0.6 needs them. [Format 4](../format-4.md) has none, and no older wallet can follow it. `Format3.ABorrowerGreetsItsBankOnlyUntilTheSwitch` tests that.

A bank that is still on 0.6 keeps the fault until its upgrade.

## Why a pair's loans once differed after a recovery

One run before release 0.6 ended with other loans at a borrower on 0.5 than at its bank. Nothing of that run was kept, so we asked whether a borrower on 0.6 could do the same.

Both sides work their loans out from the same rows of the ledger. So the order in which a wallet asks again cannot part them. Only reading one row in two ways can, and 0.5 ignores `Passing`.
A bank on 0.6 states `Passing` to a borrower that has not greeted it in just one place, apart from a greeting by chance. If a payback that a recovery had lost fits no plain form, `Lending::complete` tries again with `may_pass` set, "though the greeting is lost too". A lost payback stops fitting when the loans before it come back in another order, and the note of that run says that 0.5 asked again out of order.
A borrower on 0.6 reads such a payback as its bank does. So this cause needs 0.5, and it is not in the wallet's recovery.

We found this by reading, and did not get it to happen again. We built 0.5, and wrote `tests/upgrade/rehearse_recovery.py`. Its random histories have late acceptances, late wires and reversals, of which a recovery loses a third, and new loans come between the two sides' confirmations.

| Bank | Borrower | Histories | In which the loans differed |
| --- | --- | --- | --- |
| 0.6 | 0.5 | 6 | 0 |
| 0.6 | 0.6 | 4 | 0 |
| 0.7 | 0.6 | 2 | 0 |
| 0.6 | 0.7 | 2 | 0 |
