# EPOCH-6: the banks' hash left out the losses, and a draft passed over a certificate

**Found by** the tester of recoveries.

**How it showed.** After a change to an act's last 15 bytes, a bank read "Nothing confirmed is lost" under the hash with which the drafter had read the opposite. And a draft said nothing of a wallet's certificate when the lost seals had added a validator.

**Cause.** The banks signed only the link that goes into the ledger, and the findings lay beside it. The draft dropped every certificate that it could not check.

**Fix.** The hash that banks compare covers the findings. Each bank signs it as well as the link, and `install` checks both. An act without those signatures, as 0.5 wrote them, still installs, but accepts no loss. A certificate from voters that the drafter does not know counts as a loss.

**Cost.** The act is at version 2, and a signature that 0.5 wrote must be made again. Whoever shows the drafter a made-up certificate of unknown voters can make it ask for `--accept-loss`.

**Tests.** `AStaleAct.CannotBeMadeToDeclareALossAfterItWasSigned`, `NewEpoch.CountsACertificateFromUnknownVotersAsALoss` and `NewEpoch.BeginsFromAnActInTheFormOfTheLastRelease`.

**The tester of the fix** read it, and installed with this release an act that the real 0.5 had enacted. It found nothing.
