# ANSWER-84: after a thaw, a busy clerk's proof was dropped for ever

**Found by** the judge's model, once in 100,000 histories: `judge_sim_tiny 200099339`. A real wallet could meet it once a clerk has more than 64 requests open. None of her requests was then answered until a restart.

**Cause.** A clerk's requests beyond 64 wait as rows. Such a draw had got its turn in a freeze, with a refusal that was dropped at the thaw. The next job took her later payment, which had become a single request, and left the draw behind. A job's start recorded the new verdicts of rows only up to the last row that it took. So the draw still counted as refused by the freeze, which nothing may pass, and every such job was dropped.

**Fix.** The start records the verdict of every request that has a turn.

**Test.** `Judge.DropsNoProofForEverBehindARowThatAThawHasFreed` failed before the fix.
