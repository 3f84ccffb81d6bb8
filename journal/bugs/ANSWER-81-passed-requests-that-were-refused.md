# ANSWER-81: ways in which a passed request lost its outcome

**Found by** sweeps of the judge's model, in four of about 35,000 histories. In each, a request that would have committed in its turn was passed by a later one of its lane, and was then refused. No money was wrong, but no order of that lane explained the answers.

| Seed of `judge_sim` | Cause | Fix |
| --- | --- | --- |
| 200003156 | A bound row was put in a job to be refused, while the row that passed it was still being proved. That one left first | The job is dropped once a later request has committed, and waits while one is on its way (`Judge::review_bindings`) |
| 200006417 | A write-off passed a payback that had no outcome yet. Such a request held only its balances and its line against its lane | It holds everything that it takes from |
| 200026752 | A row passed parked ones, which got their turns only after the whole transaction. Another file's rows in that same transaction took their room | They get their turns at the moment of the passing, within the run |
| 2168 | Another copy ended the payment of a pair that had been passed. Its draw went on alone, with no binding | That half is bound |

Later sweeps found three more of this kind, each once in about 60,000 histories.

| Seed | Cause | Fix |
| --- | --- | --- |
| 500012249 | A grant passed a repayment that waited behind a repeated row. Another file then repaid that debt | Nothing that moves room passes a request which has no outcome yet and would take a balance. A stop or an acceptance still may, since those are urgent |
| 500013998 | A stop that had gone ahead in its file lost its proof and its turn. A colleague's later acceptance kept its own, and committed | Acceptances on that line lose their turns with it |
| 500023466 | An acceptance left before its clerk's earlier payback, which was then split again over the new loan | It waits until that payback has left |

**Cost.** A request waits a little more often behind one of its lane that has no outcome yet.

**Tests.** Each seed is a test in `tests/judge/CMakeLists.txt`, and failed before its fix.
