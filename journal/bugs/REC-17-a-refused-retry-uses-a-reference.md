# REC-17: a retry that is over the line uses up the payment's reference

**Found by** the trial of the fix of REC-10.

**How it shows.** At a copy that did not enter a refused draw, trying it again as a draw-and-pay gets `over_line`. A plain payment under that reference then gets `conflict`.

**Cause.** The wallet withdraws the payment that another copy may have left open before it checks the line.

**Fix.** The call is checked first, and one that would be refused withdraws nothing. It still waits for a withdrawal that is under way, since that frees a part of the line.

**Cost.** None. If the line shrinks during the withdrawal, the call gets `over_line` after it, and the payment then needs `try_again` like any that was withdrawn.

**Test.** `PairedAtTwoCopies.ARetryThatIsOverTheLineLeavesThePaymentsReferenceFree` failed before. The trial's script passes.
