# MONEY-8: a rebuilt wallet split a failed pair whose draw had failed alone before

**Cannot happen** to a pair that [is one record](../pairs-and-files-whole.md). Halves that 0.3 ended payment first stay two requests, since the ledger holds nothing that tells. `draw-and-pay` tries them again as one, with either receipt. The rest of this entry is from before that.

**Found by** the second trial of the fixes of who wires, on real processes.

**How it showed.** A draw was refused, and was tried again as a draw-and-pay, which was refused too. After a rebuild from the seed the draw had no `pair`, so the page would try it again alone.

**Cause.** [MONEY-4](MONEY-4-a-pair-that-failed-under-0.3.md)'s fix wanted equal rounds, but each half takes its own next round.

**Fix.** With unequal rounds, a failed draw and a payment are a pair if they ended in one transaction, or if the payment ended later and no clerk is known to have turned it down.

**A payment that ended first.** A slow refusal of the draw let the payment's rejection overtake it. On the ledger that looks just like a failed pair and then a draw by itself, so no rule of the reader can cure it.
The writer now keeps the order instead. Where the rounds differ, a payment that is turned down is planned only once its draw is in a seal. That draw is withdrawn unless it has been sent, so the rejection waits for no approver.

**Cost.** Such a rejection takes one more proof. A pair that release 0.3 ended in the other order stays two requests in a rebuilt wallet, since the ledger holds nothing that tells.

**Tests.** `Paired.AForgottenPairIsOneThingThoughItsDrawHadFailedAloneBefore`, `PairedAtTwoCopies.APairOfUnequalRoundsIsOneThingThoughItsDrawWasSlowToFail` and `APaymentThatIsRejectedEndsItsDrawFirstEvenAcrossARestart` failed without their fixes.
`PairedAtTwoCopies.APairOfUnequalRoundsThatAnEarlierReleaseEndedPaymentFirstIsOneThing` shows what is left, and is expected to fail. Its control, with the draw first, passes.
