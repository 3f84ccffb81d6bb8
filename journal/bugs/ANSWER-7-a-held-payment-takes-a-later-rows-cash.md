# ANSWER-7: a later request took an earlier one's balance, or paid for it

**Found by** the tester of the known issues, and the second form by the tester of the repairs. Release 0.5 has both.

**How it showed.** A clerk entered two equal draws, and a second copy drew so much that only one still fitted. The later committed, and the earlier got `no_room`.
In the second form a file had a payment that awaited approval, and then a draw. A second copy spent the cash meanwhile, and the payment committed on the cash of the draw below it.

**Cause.** A request could pass an earlier one of its clerk or file whenever the wallet's books covered both. Another copy's transaction, a cut or a freeze can undo that after the later one has left.

**Fix.** Two requests of a lane that vie for a balance or a line go in one transaction, or else the later is sent once the earlier has committed. Beside another copy, a row that adds to a balance also waits for a held row above it that takes from it.
[Lanes in turn](../lanes-in-turn.md) has the design and its cost.

**The second fix.** A busy lane at first let any request pass. It now keeps its turn too, except between requests for different counterparties. So plain draws and repayments, and all requests for one bank, keep their order in a file of any length.

**What is left.** A busy lane's requests for different banks still pass each other, as do all those of a program that is 4,096 requests behind. And a wallet knows of another copy only once it has read a request of it.
[The design](../lanes-in-turn.md#what-no-design-can-end) says why. `TwoDraws.OfABusyProgramForTwoBanks…`, `ClerksOrder.HoldsAtAFreezeHoweverFarBehind…` and `Scene.AHeldPayment…WhenANewCopy…` are expected to fail.

**Tests.** `bug_ANSWER_7_*` and `judge_sim 8900810` failed before the fix. `TwoDraws.GetTheOutcomesOfTheirOrder` and `Scene.AHeldPaymentDoesNotLiveOff…` stage the two forms. `TwoDraws.OfABusyProgramGet…` was expected to fail until the second fix.

**The tester of the fix.** `bug_ANSWER_7_*` fails on the program from before the fix. Random traffic of clerks, files, repeats, approvals and kills, at one copy and at two, gave no hang, crash or wrong cash in 1,433 requests. Three runs of the outside checker found no violation in 23,664 calls. The model's `no_hang` check became weaker: it excuses a wait for an approval if a later request feeds an earlier one and another copy sends anything in that history, even afterwards. The docs state the new wait.

That excuse is now `may_feed_an_earlier_one`. It holds only for the request that feeds, and only if the other copy had acted within ten seconds of when that request could have left.

**The tester of the second fix.** No backlog grew without bound, but one program on a slow link pays more than the design's figures show. These are single runs of the real programs on a loaded machine, with a round trip of 200 ms and proofs of 100 ms.

| Workload | Release 0.5 | Now |
| --- | --- | --- |
| 450 draws a second, the longest wait in the first 30 s | 1.3 s | 9.4 s, and 1.5 s once the program had been 4,096 behind |
| 3,000 grants to one exporter | 14 s | 55 s, since a transaction holds far fewer of those than 64 |
| A colleague's three stops beside those grants | 1.1 to 1.4 s | 0.7 to 3.2 s |

A light wallet with a round trip of 50 ms kept up with 450 draws a second as 0.5 did. The manual's table of cores had not stated this cost, and does now.
The test of notes for many cores was given a clerk for each transaction. It still tests the notes as strictly, but was the only one to time one clerk's burst, so `ManyCores.OneProgramOnASlowLink…` now bounds that. `may_feed_an_earlier_one` excuses less than the check that it replaces.

**Release 0.7.** [The log of outcomes](../log-of-outcomes.md) ends what was left, and the three tests pass. `TwoOnTheirWay.*` and `judge_sim --overtakes` are new.
