# REC-59: a restart tied a payment to a draw that had been refused before it

**Found by** the trial of the record of requests. Release 0.3 has it too.

**How it showed.** A draw was answered `refused`. A payment with its reference and amount was then entered, to be paid from other cash, and the wallet was killed. After the restart the payment was withdrawn, in 18 tries of 24.

**Cause.** A refusal is saved only with its seal, so the draw looked pending again. A start links each payment that has no link to a pending draw.

**Fix.** A payment that is entered beside such a failed draw saves a link that waits for nothing. That needs no new format, and costs one row until the payment is in a seal.

**Not chosen.** Making no link at a start would lose the tie of a payment that 0.3 had entered, since that release saved none.

**Test.** `Paired.ARestartDoesNotTieAPaymentToADrawThatHadBeenRefused` fails without the fix.
