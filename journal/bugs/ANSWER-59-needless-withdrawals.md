# ANSWER-59: a request ended as `overtaken` though nobody outside had acted

**Found by** the judge's model, about once in 15,000 histories. The answer was true, and trying again gave the right outcome.

| History | What happened | Cause | Fix |
| --- | --- | --- | --- |
| `judge_sim 32003077 --format-3`, and `200019455` | A request counted on a file's repayment, and was passed. It then lacked that room | It got its turn and was bound. The repayment got none, since a row got its turn only once a later row of its own file went | If a request that stays behind needs what earlier ones will give, the rows before it get their turns with it |
| `judge_sim 23000003` | A clerk's repayment awaited approval while a file repeated it. It was withdrawn once her later draw committed | It keeps the rank of its entry, so it counted as passed by a draw that had its turn before the approval | Her later requests that have not left lose their turns. Those that have left count as coming before it (`Entry::place`) |
| `judge_sim 200021917` | A row was approved while a later one was being proved. Another file then took its room | It was bound, but got no turn, since no later row went in that job | A later row in any open job gives it one |
| `judge_sim 36003750` | A draw-and-pay met a freeze and a restart | The wallet was right. The model wanted to have seen the answer, and a retry had replaced it first | The model reads the reason from the ledger, and demands it of every answer that it sees |

Our first fix of the first row covered only rows that counted on another file. A fresh sweep then found a single request that did the same.

**Cost.** A request that stays behind is judged once more in each pass, while another lane has rows. Rows that get their turns early stand ahead of later single requests.

**What stays.** A request behind one that awaits approval, or behind a repeat, holds no money against other lanes. It can be passed, and then lose to a colleague. [The manual](../../docs/errors.md#why-a-request-was-overtaken) now says so, and the model has always allowed it. `Entry::place` is not saved, so a restart binds an approved request by its rank again.

**Tests.** `Judge.WithdrawsNothingThat…`, `Judge.WithdrawsNoSingleRequest…`, `Judge.GivesAnApprovedRow…` and `Scene.AnApprovedRequestIsNotOvertaken…` failed before the fix.
