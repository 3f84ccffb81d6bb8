# The log of outcomes

## The problem

A lane is one clerk's requests, or one file. Release 0.6 kept its order by [sending one transaction for each commit](lanes-in-turn.md), and gave that up for lanes with more than 8, 64 or 4,096 open requests.
So a busy lane could lose its order ([ANSWER-7](bugs/ANSWER-7-a-held-payment-takes-a-later-rows-cash.md)), and a lane at a distance fell ever further behind.

The cause was that the judge took outcomes back. Whatever was not on its way was judged again, even once a later request had committed.
The model did not see it, since it let a request pass another whenever that was harmless at the moment of passing. It now also demands that the passed request gets the outcome that it had then.
With that rule and the new histories of `judge_sim --overtakes`, the judge of 0.6 fails 31 of the seeds 1 to 200.

## The options

| Option | Verdict |
| --- | --- |
| Send every lane strictly in turn | Right, but a file that alternates between two banks takes a proof and a commit for each row. Not built |
| A fence around the party, so that only one process writes | A stop at a second copy would take five seconds, and a thief who keeps writing would beat a lock. Not built |
| Let a passed request keep its outcome whatever happens | It waits for ever in a suspension, and draws on room that the wallet knows to be cut. Not built |
| **Bind a passed request, and withdraw it if it cannot keep its outcome** | Chosen. No transaction waits for a commit that it does not rest on, and no wait is endless |

[The manual](../docs/developers/note-choice.md#the-log-of-outcomes) states the rule, and `judge/judge_binding.cpp` has it.

## Where it departs from the design

The design was one log for the party, with every outcome saved, and with lanes still in turn in format 3 and beside another copy.

- **Only success is bound, and only within a lane.** A refusal can be passed only by requests that leave its lack alone, so no later answer rests on it. One bit for each request is therefore enough.
- **The bit is saved when the later request is taken up, and not when it is sent.** Its sync runs beside the proof, so sending needs no second one. If the earlier request is judged again meanwhile, the saved bit errs toward a withdrawal, which is always true.
- **After a restart only those requests count as passed.** The design bound every saved outcome, so a lone draw that met a freeze in a power cut would have been withdrawn, and not refused.
- **An image needs no number of its store's last save.** A request's turn is saved before it is sent. So a store that reads its own commit of a request with no turn knows that it is an image, and binds all that came before in that lane. One that reads requests which it has forgotten binds its clerks' open requests. This works in format 3 too, so lanes go in turn in no format.
- **Another copy puts no lane in turn.** The only harm that it adds is that a bound request could commit on what a later one has added. That is tested just before the later one's transaction is applied.

No design protects an image from what its original still has on the way. It may refuse a request, and a later one may then commit, within the window of roots. That is [COPY-3](README.md#bugs)'s limit of one disk.

## What failed

| First version | What showed it | Now |
| --- | --- | --- |
| Withdraw every bound request that may have been fed, at another store's first commit | Five tests of copies and images lost requests that their books covered | Only one that lacks its balance just before the gift |
| An image binds all of its clerks' open requests | Two copies in tests have one store id, so new requests were bound, and true refusals became withdrawals | Only those from before its start |
| Let any request pass an earlier one that lacks notes | A file of draws and repayments lost a row to a short freeze, for no gain | Passing needs another counterparty, since only that saves a proof |
| Nothing passes a repeated row, which has no outcome in this lane | 900 new rows waited for an approval in another file | They pass if that row waits for a person, and else wait for it |
| A request that a freeze refused was no longer bound, and the freeze then ended | Seeds 7001171 and 7001835, of 30,000 histories | It stays bound while a later proof is under way. Dropping that proof instead never ended in one of the planner's histories. A proof that passes such a refusal falls with the thaw, and a later one binds it |
| Bind every request that an old store had given a turn | The upgrade from 0.4 gives turns with no verdict, and its refusals became withdrawals | Only in stores of 0.5 and 0.6 |

## The new ending

`overtaken` has the status `rejected`, like any withdrawal, and a reason of its own. A status of `refused` would have said that the rules turned it down, and would differ between copies in format 3.
Format 4 records the reason on the ledger. In format 3 only the store that withdrew it knows. That store at first gave the new code there too, and the promise check found that its copies and its restore then gave another. So in format 3 the code is `withdrawn` everywhere, and that store adds `"overtaken": true`, as every store does in format 4.
A file's retry takes such rows with the refused ones.

## What it gains

These are p99 waits in seconds from `planning_bench`, on virtual time, in one run each. Three in ten requests are repayments, and the limit is far.

| Stream | Commits | Release 0.6 | With the log | And weaving |
| --- | --- | --- | --- | --- |
| Four programs at 20 a second together | 20 ms | 1.14 | 1.14 | 1.14 |
| | 300 ms | 17.1 | **1.42** | 1.42 |
| One program at 450 a second, on 32 cores | 20 ms | 1.29 | 1.18 | 1.18 |
| | 300 ms | 8.95 | **1.69** | 1.69 |

### Weaving

A program that repays its oldest draws to make room for new ones gained nothing from the log. With room scarce, a transaction ran all its repayments first, and so held debt notes for their sum.
It now runs each draw as soon as that is covered, and otherwise the next repayment (`plan/weave.h`). First tries of draw-and-pays are woven too. A transaction that has one reference twice is not, since their order decides whose cash the later finds.

| 100 requests a second, by the draws that the limit holds | Commits | Release 0.6 | With the log | And weaving |
| --- | --- | --- | --- | --- |
| 30 | 20 ms | 22.9 | 22.9 | **1.50** |
| | 300 ms | 72 | 72 | **2.42** |
| 10 | 20 ms | 37.8 | 37.8 | **1.63** |
| | 300 ms | 198 | 198 | 4.47 |
| 6 | 20 ms | 36.8 | 36.8 | 7.05 |
| | 300 ms | 205 | 197 | 18.0 |

On real processes with the `delay` prover, one run of the first row had a p99 of 1.51 s, and every answer was right. No stream was run across regions.

A transaction must hold its largest request's worth of the limit for a turnaround, which is 1.3 s at one site. So such a stream gets at most 64 requests for each of these, whichever is fewest: the limit divided by the largest request and by a turnaround, the cores divided by a proof's time, and the commits in a second.
Weaving needs two or three times that least amount, which is why a limit of six draws still falls behind. A relation that checked only the net would reach the bound, but a member with no limit could then get a true receipt for any draw.

## What it costs

- A race that 0.6 ended with a true refusal, since a small lane went in turn, can now end as `overtaken`. Four scenes changed in that way.
- Two payments to one bank that are on their way at a cut can commit in either order, so the earlier may be the one that is returned. Both have committed, so neither can be withdrawn.
- A row that adds to a balance now always waits for a row above it that takes from it and awaits approval ([ANSWER-51](bugs/ANSWER-51-a-parked-payback-lives-off-a-later-row.md)).
- A request that is passed while it lacks something is not bound. If a grant then covers it, and a cut comes before the wallet has taken it up again, it is refused though it would have fitted in between. No history has shown that.
- After a restart a colleague's gain can lift an earlier refusal, which then takes what a bound request counted on. That one ends as `overtaken` though nobody outside has acted (seed 8000266).
- Each bound request takes one more row in the store until it is sealed.

## How it was checked

| Sweep of `judge_sim` | Histories | Failures |
| --- | --- | --- |
| Seeds from 7000001, of six kinds | 30,000 | Two faults of the wallet, which are under "What failed", and two of the model |
| Seeds from 8000001, of eight kinds | 48,000 | Three, all in the model's driver or its excuses |
| Seeds from 9000001, of three kinds, with the stricter excuse below | 7,500 | None |
| Seeds from 10000001, of two kinds, on the final code | 3,000 | None |

The model was loosened in four places for those: an acceptance that waits for a seal is not bound, an act just before a request's entry can overtake it, so can a restart beside a colleague, and a retried pair counts as taking cash.
Two planted faults, which refuse a passed request and forget the bindings at a restart, fail 43 and 11 of 300 histories.
A second reader then found that it excused a withdrawal as soon as a later request had been entered. It now demands one that was sent and committed, or a restart.

`Runs.FreezesFailuresApprovalsAndRestarts…` demands that more than 500 rows meet a freeze, so that it cannot pass by trying none. Its 400 histories came to have 492, and later 452, with every outcome right.
We guessed at the rule on feeding, and were wrong. Switching off that rule, the refusal keys, weaving or the sending ahead gave counts from 451 to 479, so no one change explains it. The test now plays 100 more histories, with the same floor.
We later traced it to the count itself. Only about 75 of 400 histories meet a freeze, and five of those give 30 to 45% of the rows, since a freeze refuses whichever whole transactions begin during it. Eight sets of 400 seeds gave 447 to 741 rows on one build, and the test's own set was the lowest. So any change of timing moves the count by more than the floor's margin. The histories that meet a freeze numbered 67 to 84.

A run of the promise check then broke `files_add_up`, since its recorder had never kept a file's count of rejected rows. It now does.
That run had 14 overtaken requests in some 7,800 transactions, beside five freezes and two suspensions. The seven rows that we traced were all bound when their wallets restarted, two positions after a freeze. No later row had in fact committed, which a restarted wallet cannot know.

## What is left

- **One state machine.** A transaction still has three lives, in the outbox, the judge and the planner. Right answers came first, and the log changed only the judge, so the three were not merged.
  The judge's stages now change in one place, `Judge::set_stage`, which also keeps the lanes. The planner's `failed_`, `held_back_` and `ahead_` should become stages of that table next, and the outbox's eight after them.
- **ANSWER-53** is open. A file of 200,000 draws with random references had not ended after 160 s, on a machine with three times as much work as cores, and 0.6 beside it was no quicker.
  In a profile of five seconds the judge and the planner did not show. The disk's thread had 40% of the wallet's samples, over a third of those in checkpoints. Half of the loop's time went into entering rows, mostly to read and decipher pages for `Book::find`. So look at the store's cache and its random keys next, on a quiet machine.
- **ANSWER-8, 12, 21 and 48** are as in 0.6, and keep their tests that are expected to fail.
- The program at 450 a second missed 1.5 s. We blamed its notes, but [it waited for Confirms](what-a-busy-wallet-waits-for.md).
