# POOL-8: one clerk's requests did not get the outcomes of their order

**Found by** the trial of what a wallet does with money.

**How it showed.** An exporter that owed 100 entered repay 80, repay 500 and draw 1,000. After a restart and a stall of a second it entered repay 50 and repay 1,000.
The 80 was refused, though it was first in line and covered, and the last two took its money.

**Cause.** Only a file kept its order. Single requests had three tricks instead: they overtook on the gains of transactions in flight, they were netted so that a
transaction did not hold the notes which covered its first request, and a refusal that turned out covered went to the back of the line. Each changed outcomes once a proof was dropped.
On lines, a single request could also overtake its own clerk's earlier ones, and one that waited for its line was invisible to later ones that needed its money.

**Fix.** Nothing goes to the back of the line any more. A transaction that counts on the gains of others in flight is sent only after they commit, and is dropped with them.
A clerk's requests are now a lane like a file, under the same rules on balances and on lines: they go in any order where that
changes nothing, and otherwise as runs. One that waits for its line keeps its place. So a clerk's stop now follows her own earlier acceptances, though not a colleague's.

A single request that awaits approval is the one difference. Making later ones wait for it was not built, since one mistyped amount would stop a program until someone rejected it.
It counts as entered when it is approved, and takes a new ticket as its rank, which is saved with the approval. One number for the planner and the lines keeps them from waiting for each other.

**What went wrong on the way.** One seed in 3,600 of `MixedTraffic` hung. After a restart, rows yielded to a request that had been sent, which needed a merge and could go only as a run,
and runs start no merges. Files had the same hole. The first request of a lane that can go now needs no run. The first form of that forgot rows that are in flight while a
freeze bars them, and lost the order in about a third of 100 rounds.

The first version simply deleted netting and the overtaking on gains. Near a limit its p99 was 5.4 s over a minute and 34.8 s over four, since the busiest party fell ever further behind.
Over a minute, netting alone gave 2.26 and the overtaking alone 3.56. So both are back, and made to wait for what they rely on. Four minutes now have 1.81, against 1.50 before.

The simulator then found a ring, in one seed of 1,500. A refusal waited for a pair's cash to leave, the pair's payment waited on its line for a write-off, and that waited for the refusal.
A file could do the same. A payment whose draw has committed now waits for nothing, as `LineOrder.APaymentWhoseDrawHasCommitted…` shows.
Two more seeds had a resumption tried again, and committed, ahead of the stop that had allowed that. A stop that waits in a file no longer counts as having undone one,
and a file's stops and resumptions wait for earlier single ones.

**Cost.** These are from `planning_bench` on the workloads of [note-choice.md](../note-choice.md), with the default seed, before and after all of POOL-8 to POOL-14.
Cells are the p99, p99.9 and maximum in seconds. [The cost of the fixes](../cost-of-the-fixes.md) has runs on real processes.

| Traffic | Before | After |
| --- | --- | --- |
| The peak: `--headroom 1.2` | 1.15; 1.74; 2.3 | 1.15; 1.74; 2.3 |
| Near a limit: `--headroom 0.1`, with 16% refused | 1.61; 2.84; 4.9 | **1.95; 3.60; 6.2** |
| `files`: all single requests | 1.18; 2.23; 2.9 | 1.19; 2.23; 3.8 |
| ... the slowest beside a file | 2.88 | **3.75** |
| ... the slowest row of an exporter's file | 16.4 | 16.4 |
| Paybacks: all requests | 1.21; 2.14; 5.6 | 1.22; 2.14; 4.8 |

Near a limit each clerk's dependent requests need a transaction of their own. Runs of several clerks in one transaction were not tried.

**Tests.** `ClerksOrder.FreezesFailuresApprovalsAndRestarts…` holds the planner to a model, with floods and a reserve. `OneByOne.*` holds a whole wallet to a second world in which each request is
sealed before the next. It has pairs, lines both ways between two banks, cuts, both reserves, approvals, retries on a refusal's receipt, slow confirmations and power cuts, for a clerk and for a file.
At `59d64fe` the first fails, and so does the clerk's half of the second, in 5 of its 25 seeds. The file's half passes there in rounds 0 to 3. `MixedTraffic.ARequestThatOthersYieldToGetsItsMerge` is the hang, and
`Choice.AColleagueWhoReliesOnAJobIsDroppedWithIt` is the first story with three clerks.

`Choice.ARefusalThatAGrantRescuesDisplacesNoLaterRequest` required one of the tricks. `Choice.ARequestThatAGrantCoversAfterAllKeepsItsPlace` requires the opposite of the same story.
