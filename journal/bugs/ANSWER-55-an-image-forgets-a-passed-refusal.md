# ANSWER-55: an image forgets a refusal that later rows have passed

**Fixed.** The judge's model found it in about one history in 10,000: `judge_sim 21000095 --overtakes`.

A row is to be refused, and later rows pass it and commit. The wallet's disk is then put back to an image from before it saved that refusal. The row is judged afresh, and commits on what the later rows added, so the file's order does not explain its outcome.

**Cause.** A refusal is kept only as it leaves. An image from between its turn and then has neither that nor a binding, and did not suspect anything, since the later rows had their turns too.

**Fix.** When a wallet reads a transaction of an earlier run, it tests every admitted draw, repayment and grant for being fed by it, and no longer only the bound ones. One that is fed is overtaken. The test is `Judge.FeedsNoRefusalThatAnImageHasForgotten`.
