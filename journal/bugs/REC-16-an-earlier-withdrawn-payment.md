# REC-16: an earlier payment that had been withdrawn passed for a pair's own

**Found by** the trial of the fix of REC-10.

**How it showed.** A plain payment was withdrawn, and then entered again as a draw-and-pay whose draw was refused. A retry at a second copy drew, and lost its payment to the first copy's late withdrawal.

**Cause.** The old payment and the refused draw had the same round and amount, so they passed for a pair that had ended.

**Fix.** A payment that ended before the draw never shows that the pair has ended.

**Cost.** A pair whose payment was rejected first gets one needless withdrawal when another copy tries it again.

**Test.** `PairedAtTwoCopies.AnEarlierPaymentThatWasWithdrawnDoesNotPassForThePairsOwn` failed before.
The trial's script passes.

**The same mistake.** An earlier payment that had been returned also passed for the pair's own, since it had not failed. Any earlier payment that may be tried again now counts alike.
`AnEarlierPaymentThatWasReturnedDoesNotPassForThePairsOwn` failed before.
