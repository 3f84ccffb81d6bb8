# POOL-6: withdrawing a file withdrew a colleague's draw

**Found by** the trial of the API and the trial of the wallet.

**How it showed.** One clerk's draw awaited approval. Another, who could only enter, uploaded a draw-and-pay of that reference and amount, and withdrew his own rows. Her draw was withdrawn too.

**Cause.** A file paired its row by reference even if the draw was not new, and turning a payment down withdrew whatever draw had its reference.

**Fix.** The API and files enter pairs through `Engine::enter_pairs`, which sees which halves are new. A payment waits for an earlier draw, but can withdraw only one that was entered with it.
A new half whose other half's reference is taken is withdrawn. See [draw-and-pay.md](../draw-and-pay.md).

**Cost.** None.

**Tests.** `DrawAndPay.WithdrawingOneLeavesADrawThatAColleagueHadEntered` and `DrawAndPay.HalfOfOneIsWithdrawnIfTheOtherHalfsReferenceIsTaken` fail without the link.
