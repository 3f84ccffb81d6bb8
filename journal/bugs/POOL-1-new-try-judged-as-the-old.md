# POOL-1: a draw-and-pay that was tried again at once was judged by the failed try

**Found by** the trial of the wallet and the trial of the clients' record.

**How it showed.** A program tried a refused draw-and-pay again as soon as it had the answer, at another bank or for another amount. The new try was falsely refused, or drew for a stopped line.

**Cause.** The wallet kept each pair in a table by reference, and left the row alone while a payment of that reference was in no seal. A failed payment has its receipt up to a seal
earlier, so the new round kept the old bank and amount, on disk too.

**Fix.** The link is saved for each attempt, from the payment's ticket to the draw's. See [draw-and-pay.md](../draw-and-pay.md).

**Cost.** Three small rows are written for each pair, where one was.

**Test.** `DrawAndPay.OneThatIsTriedAgainBeforeItsSealIsJudgedAsEntered` fails without the link.
