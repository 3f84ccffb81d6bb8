# BOOK-15: an undated payback of principal overtakes a credit

**Found by** the tester of the second fix of BOOK-4. It is what that fix left: before it, the manual warned of this, and it lasted for good.

**How it showed.** A clerk entered a wire of all that loan A owed, whose other 1,300.00 a credit covered. Straight afterwards she entered loan B's principal and fee, with no loan and no value date. A took 1,300.00 of that and showed it as `beyond_terms`, and B stayed open for as much.
If she waited a few seconds for the credit, both loans were repaid.

**Cause.** The wallet spends a credit on its timer, and only if it has the cash. Such a payback is not completed in its turn (`needs_completing` in `wire.cpp`), so it passes over nothing. A recovery should open the same gap, which was not run.

**Fix.** `Completing` looks at every payback to an exporter in its turn. One that would reach a loan that a credit covers gets its day as a value date, and passes that loan as a dated one does. Any other goes to the ledger as it was entered.

**Cost.** Each payback reads its loans when it is planned and again before it is sent. It waits for a correction on its line, as a wire does.

**Tests.** `WiresAfterACredit.AnUndatedPaybackOfPrincipalPassesALoanThatOwesNothing` lost its mark, and the model of `loan_sim` its excuse.
The plain line of `tests/sim/loan_check.cpp` knew no payback that passes, and failed on seed 10 once the greeting had changed the simulator's timing. It now asks the wallet's loan how much such a payback passes, and still works out the order and the sums itself.

**The tester of the fix** repeated a steered payback at two copies, after a recovery and at a wallet from the seed, and got one answer. The fix reopened [BOOK-12](BOOK-12-a-wire-repeats-a-payback-of-principal.md) until the seal, which is repaired. Behind ten extensions a second a plain payback took up to 1.5 s, where it had taken 0.5 s. A correction that awaits approval holds up only the rows below it in its file.

The checks were read too. `loan_check.cpp` is as strict as before for a plain payback. For one that passes it borrows the wallet's `payable_on`, so only the model of `loan_sim` checks that function. That model has lost every excuse that it had, though it states the wallet's rules for credits a second time and cannot show that those are wrong.
The simulator's books allow only the cancellation of an acceptance that they themselves found late, and only once. `lines_property_test.cpp` takes the wallet's word that it was late. Neither demands that a late acceptance is cancelled, and neither did before.
