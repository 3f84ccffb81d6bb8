# ANSWER-59: a request ends as `overtaken` though nobody outside has acted

**Open.** The judge's model finds this about once in 15,000 histories. The answer is true, and trying again gives the right outcome.

| History | What happens | The cause, from reading the code |
| --- | --- | --- |
| `judge_sim 32003077 --format-3 --shrink` | A file's draw counts on another file's repayment, and is passed. It then lacks that room | The draw got its turn and was bound. The repayment got none, since a row gets its turn only once a later row of its own file goes |
| `judge_sim 23000003 --shrink` | A clerk's repayment awaits approval while a file repeats it. It is withdrawn once her later draw commits | It is bound by its rank, though its turn came after that draw's |
| `judge_sim 36003750 --shrink` | A draw-and-pay meets a freeze and a restart, and a file that repeats it is tried again | Not traced. The withdrawal has a cause here, so the model may only have missed the answer that said so |

**Test.** `Judge.WithdrawsNothingThatCountedOnAnotherFile` is expected to fail.
