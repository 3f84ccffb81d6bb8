# ANSWER-8: a draw-and-pay races a cut, or another copy's repayment

**Open. Found by** the tester of the known issues.

**How it shows.** A pair that is on its way when its line is cut commits after the cut. Its payment comes back and its draw stays, so the bank gets its cut only once the firm repays.
And a retried payment that is on its way while another copy repays that invoice commits after the repayment, on other cash.

**Why the races have no cure.** The ledger takes two transactions in either order unless they share a nullifier or a request key. A bank's cut and a borrower's pair can share neither, and a public field for each line would show who deals with whom.
The repayment may have left before the returned cash existed, so it need share nothing with the retry. [The judge's entry](../one-judge.md#the-races-that-remain) has the options.

**Their ends are those of an order that respects real time.** In each race the two requests are open at once.
`Scene.APairThatACutOvertakes…` gets the same books as with the pair just before the cut, where the draw stays too. `ReturnedPair.EndsAsInOneWallet…` gets those of one wallet that takes the retry first.

**The harm is not undone.** The wallet could repay such a draw unasked, which has not been built. It must not use the invoice's reference, or the real repayment after a later try would be taken for a repeat.
With a reference of its own, the judge and `ReturnedCash` must count it against that invoice's cash, and a program that repays each returned invoice would repay twice.

**Tests.** `DrawAndPay.OneThatWasOnItsWayAtACut…` and the end of `ReturnedPair.EndsAsInOneWallet…` are expected to fail.
