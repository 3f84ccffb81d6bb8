# ANSWER-37: six histories that the judge's model rejects

**Open, and not traced. Found by** a sweep of `judge_sim` over 35,100 fresh seeds at b7f596b7.

| Seeds | The model's complaint |
| --- | --- |
| 731002172, 731016378, 732004034, 732011703 | `once`: a repayment commits though it had taken effect already |
| 731007618, 732007320 | `no_hang`: a request is open, and follows no approval |

Seeds 731002172 and 731007618 fail at 96657a46 too, with the model of that commit, so the later fixes did not cause those two. Nobody has read the histories, so either the wallet or the model may be wrong. A repayment that really happened twice would be of rank 1.

**Test.** There is none. `build/judge_sim SEED --shrink` prints a history.
