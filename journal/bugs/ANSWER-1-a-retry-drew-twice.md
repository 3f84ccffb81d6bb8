# ANSWER-1: a draw-and-pay that was tried again drew twice, or not at all

**Found by** the testers of a wallet's requests, of the record and of the known issues.

**How it showed.**

- A retry drew again beside the untouched cash of its first draw. That followed a mistyped payment, a rejection in a later round, or one transaction with another draw and its payment.
- A retry got `no_cash` where it should have drawn, if an earlier request that spent its cash was not sealed yet.
- A retry that failed made the first draw read `refused` or `withdrawn`, and a clerk could then draw it again.

**Cause.** Whether a retry draws was fixed at its entry, from the sealed books. The cash was a guess as well: it was followed only after a return or a first rejection, and a transaction was taken to spend before it drew. And each round of a draw was written over the one before.

**Fix.** A retry always enters as a pair, and the judge leaves the draw out if the reference's cash is there in its turn. That cash is now exact, and a draw answers with its last committed round. [Retries in their turn](../retries-in-their-turn.md) has the design.

**Cost.** While a reference has cash, a request that dips into it shares a transaction with no draw, and a retry behind it waits for its seal. The first start after the upgrade reads the history from the first returned or failed payment on.

**Tests.** All of `RetriedPair.*`, which failed on release 0.5. The model's `judge_sim --invoices` failed in 90 of 100 histories on that release, by each of its new checks.

**The tester of the fix** tried smaller and larger amounts, repeats, files, a stopped line and a restart, and found three more forms. A reference's repayment and its new draw can now share a transaction. The repayment was then counted against that draw, so after the next return a retry drew beside its cash.
The wallet now notes which of the two came first. `RetriedPair.ARepaymentJustBeforeItsNewDrawTakesNoneOfThatDrawsCash` failed without that. The upgrade misses such a transaction of release 0.5 if no reference had cash at the time.
And a reference's draw was noted only when its cash grew, so a retry drew again if a plain payment had come back before the draw. `RetriedPair.ItPaysWithItsDrawsCashThoughAPlainPaymentCameBackBeforeThatDraw` failed for that.
The model had tried each invoice again only once. With a second return and retry, seed 815 of `--invoices` showed the third form, and a real cluster repeated it.
A retry that drew afresh passed its clerk's earlier repayment of that reference, which then counted against the new draw. A retry now keeps its order on its reference's cash.
The second tester showed a retry passing the repayment of a reference whose cash was spent, on a real cluster and with seed 7710118. Every repayment now takes part in that order.
Two of the model's checks took any repayment to spend all of a draw. They now allow a smaller retry that the rest covers, as the manual does, and are unchanged for any other.
`open_retries_test` finishes the retries, pairs, wires and files that release 0.5 left open, and found nothing wrong.

As second reader, the tester found the five tests that expected `no_cash` as strict as before, and the model's checks of `once` and of false refusals stricter.
The model no longer requires that one clerk's plain payment falls with its draw. That is weaker, and follows the changed promise.
