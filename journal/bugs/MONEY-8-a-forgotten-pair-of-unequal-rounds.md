# MONEY-8: a rebuilt wallet split a failed pair whose draw had failed alone before

**Found by** the second tester of the fixes of who wires, on real processes.

**How it showed.** A draw was refused, and was tried again as a draw-and-pay, which was refused too. After a rebuild from the seed the draw had no `pair`, so the page would try it again alone.

**Cause.** [MONEY-4](MONEY-4-a-pair-that-failed-under-0.3.md)'s fix wanted equal rounds, but each half takes its own next round.

**Fix.** With unequal rounds, a failed draw and a payment are a pair if they ended in one transaction, or if the payment ended later and no clerk is known to have turned it down.

**Left.** If the rounds differ and the payment was turned down in an earlier transaction than the draw, a wallet with no record still shows two requests. On the ledger that looks just like a failed pair and then a draw by itself.
Taking it for a pair would also hide that another copy's withdrawal may still come, as in REC-10.
`Paired.AForgottenPairOfUnequalRoundsIsOneThingThoughItsPaymentEndedFirst` is expected to fail. It needs a refusal of the draw that is slow on its way. In every try without that delay, the payment ended with its draw or after it.

**Test.** `Paired.AForgottenPairIsOneThingThoughItsDrawHadFailedAloneBefore` failed without the fix.
