# BOOK-15: an undated payback of principal overtakes a credit (open)

**Found by** the tester of the second fix of BOOK-4. It is what that fix left: before it, the manual warned of this, and it lasted for good.

**How it showed.** A clerk entered a wire of all that loan A owed, whose other 1,300.00 a credit covered. Straight afterwards she entered loan B's principal and fee, with no loan and no value date. A took 1,300.00 of that and showed it as `beyond_terms`, and B stayed open for as much.
If she waited a few seconds for the credit, both loans were repaid.

**Cause.** The wallet spends a credit on its timer, and only if it has the cash. Such a payback is not completed in its turn (`needs_completing` in `wire.cpp`), so it passes over nothing. A recovery should open the same gap, which was not run.

**A fix to try.** Complete every payback to an exporter in its turn. Those would then wait for corrections as wires do, and one that passes a loan would have to be told from a wire (BOOK-12).

**Test.** `WiresAfterACredit.AnUndatedPaybackOfPrincipalPassesALoanThatOwesNothing` is expected to fail. `owed_on` in the model of `loan_sim` excuses it. Without that excuse it broke 4 histories of 2,100.
