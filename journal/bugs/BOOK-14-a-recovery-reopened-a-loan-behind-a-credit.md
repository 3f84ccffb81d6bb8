# BOOK-14: a recovery reopened a loan that had been repaid after a credit

**Found by** the tester of the second fix of BOOK-4, which caused it. No release had it.

**How it showed.** A credit of 1,300.00 settled loan A, and a wire then repaid loan B. A recovery lost both. Afterwards B was open and owed 1,300.00, with interest running, and A had as much in `beyond_terms`. A recovery that lost nothing changed nothing.

**Cause.** A lost credit is left to the wallet's timer, so the wire came back first. It comes back with its parts, as a dated payback of principal, and those did not pass over credits.

**Fix.** Every payback that is completed in its turn passes over a loan that a credit wholly covers, as it would once the credit is spent. Only what is left over goes there. A partly covered loan still takes a bank's own principal in full.

**Cost.** One more standing is worked out for each loan that such a payback visits. A payback with no value date is [BOOK-15](BOOK-15-a-payback-overtakes-a-credit.md).

**Test.** `WiresAfterACredit.ADatedPaybackOfPrincipalPassesALoanThatOwesNothing`. The recovery itself was run again on the real programs.
