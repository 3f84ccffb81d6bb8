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
