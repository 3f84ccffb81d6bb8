# ANSWER-83: a freeze's refusals of draws go at one transaction for each commit

**Open. Found by** the simulator, in one of 300 seeds across regions: `pledger_sim --regions bench/regions.json --validators 8 --seeds 910013` had three requests open 30 s after its faults. That wallet put one request in each transaction. A real one puts up to 64, but only those for one counterparty.

**Cause.** Nothing of its lane passes a draw that a freeze refuses. If a later request were answered first and the thaw then failed the draw's transaction, the draw could neither be refused nor commit in its order. That was [ANSWER-57](ANSWER-57-a-repayment-passed-a-refusal-for-a-freeze.md).

**The fix that was not taken.** Draws could be passed as grants are, and end as `overtaken` at a thaw. That is less code. But it gives the main job's own request one more way to lose its outcome, and the judge's model would have to allow that. Every answer is right as it is, and release 0.6 was as slow at all times.

**Test.** `ClerksOrder.AFreezeRefusesALongQueueOfDraws…` is expected to fail. Its 40 draws take 21 s.
