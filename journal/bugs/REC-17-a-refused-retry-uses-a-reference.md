# REC-17: a retry that is over the line uses up the payment's reference

**Found by** the tester of the fix of REC-10.

**How it shows.** At a copy that did not enter a refused draw, trying it again as a draw-and-pay gets `over_line`. A plain payment under that reference then gets `conflict`.

**Cause.** The wallet withdraws the payment that another copy may have left open before it checks the line.

**Why it is open.** It was found late, and no fix was tried. Checking the line first should cure it.

**Test.** `PairedAtTwoCopies.ARetryThatIsOverTheLineLeavesThePaymentsReferenceFree` is expected to fail.
