# ANSWER-8: a draw-and-pay races a cut, or another copy's repayment

**Open. Found by** the tester of the known issues.

**How it shows.** A pair that is on its way when its line is cut commits after the cut. Its payment comes back and its draw stays, so the bank gets its cut only once the firm repays.
And a retried payment that is on its way while another copy repays that invoice commits after the repayment, on other cash.

**Why the races have no cure.** The ledger takes two transactions in either order unless they share a nullifier or a request key. A bank's cut and a borrower's pair can share neither, and a public field for each line would show who deals with whom.
The repayment may have left before the returned cash existed, so it need share nothing with the retry. [The judge's entry](../one-judge.md#the-races-that-remain) has the options.

**Their ends are those of an order that respects real time.** In each race the two requests are open at once.
`Scene.APairThatACutOvertakes…` gets the same books as with the pair just before the cut, where the draw stays too. `ReturnedPair.EndsAsInOneWallet…` gets those of one wallet that takes the retry first.

**Undoing the harm was tried, and failed.** In [the patch](ANSWER-8-repaying-unasked.patch) the wallet repays such a draw on its timer, once the payment is back. Under either reference the debt goes and the bank gets its cut. But each form breaks a flow that the manual teaches.

| The repayment's reference | A program repays the returned invoice | The invoice is tried again, and repaid weeks later |
| --- | --- | --- |
| The invoice's | Right: its call is a repeat | The clerk is told `committed`, and the 80.00 stays drawn |
| `RETURN` and the payment's id | The 80.00 is repaid twice, from other cash | The retry pays with other cash and draws nothing |

The last cell could be mended in `ReturnedCash`. The other two pull against each other. Only a shared request key keeps a clerk at another copy from repaying beside the wallet, so the wallet would have to use up the invoice's key, which the later repayment needs.
Starting a new round for that later repayment does not help. It is the same call as a late repeat of one that was answered with the wallet's, and such an answer leaves nothing on the ledger for another copy to read.
Both forms would trade a cut that waits, with every answer true, for a wrong answer. So the draw stays, as it does for a pair that commits just before the cut. The timing would have shown no more than the release that follows does.

**Tests.** `DrawAndPay.OneThatWasOnItsWayAtACut…` and the end of `ReturnedPair.EndsAsInOneWallet…` are expected to fail.
