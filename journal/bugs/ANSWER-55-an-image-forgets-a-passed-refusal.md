# ANSWER-55: an image forgets a refusal that later rows have passed

**Open.** The judge's model finds it in about one history in 10,000: `judge_sim 21000095 --overtakes`.

A row is to be refused, and later rows pass it and commit. The wallet's disk is then put back to an image from before it saved that refusal. The row is judged afresh, and commits on what the later rows added, so the file's order does not explain its outcome.
