# Full transactions at a steady pace

## The problem

The first release's p99 of 1.05 s let one party run 414 proofs at once. With the 8 cores that a party
really has, [its planner](counted-notes.md) had a p99 of over four minutes: a proof carried at most five
requests, and the busiest exporter sends 220 a second.

Unless a figure says otherwise, it is the p99 from entry to answer in seconds, from `planning_bench`: the
wallet's own planner on virtual time, with a 20 ms commit and a ledger that is never full. Traffic is 2,000
requests a second for 60 s, banks have four times an exporter's cores, and every answer is checked.

## Pacing alone, or full transactions

Pacing starts a proof every 1/*c* s on *c* cores, with whatever is waiting. `01e6178` is the new planner
held to the old shape, in which five requests and their inputs share six nullifiers. `ca67cc4` lifts that.
The middle column was measured just before the first of those, with eight opening notes a side.

| | Old planner | Pacing alone | Paced and full |
| --- | --- | --- | --- |
| 4 cores | 581 | 601 | 1.27 |
| 8 cores | 262 | 286 | 1.14 |
| 16 cores | 104 | 130 | 1.08 |
| 64 cores | 1.11 | 1.48 | 1.07 |
| Transactions a request, on 8 cores | 0.70 | 0.68 | 0.64 |
| Bytes a request | 1,040 | 1,000 | 2,060 |
| Scan rows in the feed, kB/s | 337 | 326 | 309 |
| Most transactions a second, on 60 machines | 28,000 | not run | 16,700 |
| Most requests a second that were carried there | 28,000 | not run | 100,000 |

Pacing alone gains nothing, since 8 cores then carry 40 requests a second at best. Full transactions
double the bytes at peak, because most parties are quiet and still send one request in each. The feed that
every wallet reads does not grow. The price that we had not foreseen is the last but one row: see
[below](#on-sixty-machines).

## The sizes

| Request keys | 8 cores; 4 cores | A file of 2,000 rows | The same with references of 36 characters |
| --- | --- | --- | --- |
| 32 | 1.14; 71 | 8.8 | 1.14; 71; 8.8 |
| 48 | 1.14; 24 | 6.3 | 1.14; 43; 6.8 |
| **64** | 1.14; 1.27 | 5.0 | 1.14; 43; 6.8 |

Only 64 lets four cores serve the busiest party. Long references fill the [box](transaction-shape.md) of
1,600 bytes first, at about 44. Carrying 64 of those would take 700 more bytes in every transaction, for the
sake of a party with long references and half the usual cores, so we did not.

## What the policy needed beyond its model

The starting policy came from a model without restarts, failures or byte limits.

- **Netting.** A single request may run after later ones in its transaction, so a draw can use the room that
  later repayments yield. Notes are also reserved for the whole batch, not only for the first in line, and only
  once six would do. Busy parties at their limit (`--headroom 0.1`) take 2.5 to 3.0 over three seeds, and
  their refusals 2.4 to 3.1. The model had 4.4 and 5.9. We did not measure the two changes apart.
- **A file's order.** The first idea was to fix each row's outcome at entry and run the rows in any order. It is
  the fastest, but a refusal could then be true at no place in the ledger's order, which the simulator rightly
  forbids. So a row that could undo an earlier refusal waits until that is certain. Rows also may not net, or
  overtake on the strength of transactions in flight: a restart can lose any subset of those, and an earlier
  row would then be refused. A file that needs twice its limit takes 17, and a colleague behind it as long.
- **Reasons are outcomes too.** The property test found a repayment refused for debt that in order lacked cash,
  because a later row had overtaken it.
- **A stall.** Notes were chosen for the batch in order of entry, which the overtaking rule did not always
  allow. Nothing was then lacking, and nothing could go. The property test found it with its fourth seed.

## Fifty million notes

Each party opens with 16,400 notes, and its six largest hold about 5% of a balance. A quiet party's largest
request is often more than that, and then takes two rounds.

| Idle wallets merge | Late requests in the first minute | p99 | Transactions a request |
| --- | --- | --- | --- |
| Every 20 s, from beyond the 16 largest | 1.9% | 2.26 | 0.73 |
| Every 8 s, the largest but five of the most scattered balance | 1.4% | 2.19 | 0.86 |
| The same every 4 s | 1.0% | 1.25 | 1.04 |
| Every 4 s, from beyond the 24 largest | 1.5% | 2.19 | 1.05 |
| **Every 2 s, the largest but five** | 0.6% | 1.14 | 1.41 |

The quick pace lasts only until 24 notes hold half of each balance, which takes some minutes, and it stops
while the ledger is busy. Nothing helps a request for most of such a balance before then: it needs
thousands of merges, at eight a second. With `--headroom 1.2` the p99 is 35 and the maximum 116.

## More cores were slower

On 64 cores the first version had 1.15, against 1.08 on 16. A party that turned busy spent all its notes
in its first quarter of a second, and then waited a round for change. Keeping 24 notes in place of 16 gave
1.06, and cost parties at their limit nothing that we could see. A transaction that is not full is now also
followed by at least a twentieth of a second. With a 32nd, one party at 200 requests a second had 1.31, and
with a twentieth 1.11.

We did not build the model's rule that an idle wallet cuts a large note in three. Without it, a first minute
in which every balance is one note has 1.6, and each request's change is cut anyway.

## Other traffic

| Case | p99 | Maximum |
| --- | --- | --- |
| 50 clerks race for a limit: committed; refused | 2.3; 2.6 | 2.4; 2.7 |
| 50 draws and repayments at a limit at once: committed; refused | 2.4; 3.2 | 3.7; 3.4 |
| Every two seconds' requests come in one | 1.14 | 2.1 |
| 500 a second, with every ten seconds' in one | 1.22 | 2.1 |
| Dormant parties become the busiest every 10 s, with tight limits | 1.14 | 2.9 |
| A colleague's draw beside a file, with tight limits | 1.4 | 1.4 |
| A bank's grants to 2,000 exporters, on 32 cores | 65.3 | 66.4 |
| The whole balance after 500 grants | 15.3 | 15.3 |

That planner judged all waiting requests again at each start, which kept it free of state to repair.
A file of 100,000 rows cost 20 s of CPU over its 196 s.

## On sixty machines

These are real processes: 60 validators on virtual machines of 4 cores, with the `delay` prover. The model held
at peak. With 50 million owned notes the p99 was 1.155, 1.170 and 1.160, against its 1.14, and the difference
is the commit. Parties at their limit had 2.86, four cores 1.28, and 64 cores 1.085. One real wallet with the
real prover on 8 cores served 223 requests a second over HTTPS at 1.235.

**The ceiling.** The link throttles only once answers are late or refused, so the gap between transactions now
also follows the queue that a wallet sees in its own commits. At 100,000 requests a second, from cold:

| The gap | Transactions a second | p99 in each 10 s | Whole run |
| --- | --- | --- | --- |
| Twice the queue, up to 0.35 s (`ccfe687`) | 14,200 | 11.0; 3.1; 3.1 | 7.6 |
| **Six times, up to 0.55 s** | 12,900 | 8.0; 1.65; 2.46 | 4.5 |
| The same again, with other settings of malloc | 12,400 | 8.9; 1.92; 1.91 | 5.7 |

The load is carried, but the start misses 2 s. No wallet sees a queue until its first proofs end, so by
arithmetic the first second sends over twice what the ledger takes. Grants are the slowest, since each needs a
transaction, and a bank with eight notes needs several rounds to cut the 130 that it then keeps in flight. A
slow start would soften the first cause and not the second, and would cost the 64-core target. It was not built.

**One transaction a request no longer reaches 20,000 a second.** It reached 16,000, 16,700 and 16,700, where
the first release sustained 20,000 on the same machines. Validators' CPUs are full. Replay takes 0.6 core in
place of 0.2, mostly for the table of request keys, which holds 64 for every transaction however few are real,
and for fresh pages. Unpacking batches takes 0.5 in place of 0.1, half of it to decode the points that
[hints](cheap-bodies.md) used to spare, and the rest for twice the bytes. Huge pages and a malloc that keeps its
memory changed nothing. Hints would give back about 0.2 core and 48 keys under 0.1, of the 0.8 that was lost,
so neither was tried. [twenty-thousand-again.md](twenty-thousand-again.md) and
[pacing-by-the-ledgers-rate.md](pacing-by-the-ledgers-rate.md) go on from here.

**The maximum of 3.55 s** in the minute that the leader died needs no failover to explain it. With 16,400 notes a
party, `planning_bench` has maxima of 3.56, 3.67 and 3.69 on a ledger that never fails. In each trace a quiet party
had two or three requests at once that needed dozens of its notes, or an idle merge held its largest, so it took three
rounds. Serving the first in line before merging for the others changed 3.556 to 3.550, and was not kept.

Wrong guesses:

- That a second seed could be played on notes that were cut for the first. Quiet parties were then asked for
  most of 16,000 notes, and some requests took minutes. The model agrees: at most 195 s.
- That five seconds were enough for other drivers' grants to land. A bank's file takes a minute, and the check
  found 1,193 closing balances wrong. Drivers now meet again before they read them.
- That 600 seeds were enough for a file's order. Seed 825 let a row overtake one that awaited approval. After
  the fix, 45,000 pass.

## A freeze in the middle of a file

The promise check once found a draw refused for room that only an earlier, frozen draw would have used, and the
check was changed to allow it. That also let any wrong refusal after a barred row pass. A property test of 30 rows
under short freezes found the fault with its first seed, so the planner changed and the check went back.

- **A refusal** that depends on earlier draws now waits for their seal. This made a file at its limit five times slower: see [below](#the-first-misses).
- **A repayment** whose draw was frozen then lived off a later draw that had overtaken it, in 3 of 600 seeds. That
  draw is now proved as early as before, and sent after the earlier seal. On 8 cores, 6,000 rows that draw and repay
  in turn from no debt take 24.8 s in place of 12.6. Files whose repayments the opening debt covers are not slowed.
- Dropping a proved job whenever an earlier row came to depend on it never ended, since rows are judged a little
  differently once in flight. Only a job that has failed is dropped for that.

## Dust

When this planner replaced the first, an idle wallet of 250 notes still had 85 to 135 after 150 s, and needed up
to 13 minutes to finish. Its test was given 40 minutes. Hurrying whenever a wallet had 256 notes or fewer
finished in about 100 s, but the first merge then came within seconds of the note that caused it, which a relay
can see. So the first merge is still unhurried, and the rest follow quickly. A minute of `planning_bench` has 41
merges in place of 30, among 77,000 transactions.

After the planner was written again, that test passed with its usual seed and failed with 76 of 100 others. Most failures had 50 merges
where 49 are enough, since the wallet merged fewer than six notes while more were on their way. The rest were late, since a chance of one in
ten at each tick has no latest start. A partial merge now waits for what is in flight, and the gap between chosen ticks is drawn from a bounded
range with the same mean. All 100 seeds then passed, with the test unchanged.

## The slowest clerk

An ordinary request took 1.14 s, but near a limit the p99 was about 3, a colleague waited 23.5 s behind a file, and on an
aged ledger 55% of transactions were idle merges. A throwaway experiment had found six rules, and the planner was written
afresh around them. Figures are from `planning_bench`, pooled over seeds 80 to 82, which nothing was tuned on. Tuning used
seeds 1 to 5. Cells are the p99, p99.9 and maximum, or one maximum. `WHOLE` requests are left out.

| Workload | Release 0.2 | Now | Target |
| --- | --- | --- | --- |
| `limit`: `--headroom 0.1` | 2.72; 5.5; 8.5 | 1.69; 2.9; 6.3 | 1.7; 3.0 |
| `race`: `--headroom 1.2 --races 40 --swings 20 --wholes 4` | 2.07; 2.5; 3.5 | 1.24; **2.5**; 3.5 | 1.25; 1.7 |
| The same after 150 idle seconds | | 1.16; 1.5; 3.2 | |
| `--headroom 1.2 --shift 10 --pulse 2` | 1.19; 2.1; 2.8 | 1.25; 1.5; 2.3 | |
| `files`: `--headroom 0.5 --rate 500 --files 8 --bank-files 2`, apart from those parties | 2.23; 2.5; 5.4 | 1.25; 2.3; 3.6 | 1.25 |
| A single request beside an exporter's file; a bank's | 16.3; 43.1 | 2.5; 2.0 | 2.6 |
| A colleague's beside a flood of the same rows | | 2.5; 2.0 | 2.6 |
| An exporter's file; a bank's | 18.6; 68.4 | **27.6**; 68.2 | 10; no slower |
| `--headroom 1.2 --payments 0.2 --paybacks 10`, apart from `CASH` | 1.14; 2.3; 9.4 | 1.14; 2.2; 2.3 | 1.3 |
| Its `CASH` repayments | 4.8; 6.8; 8.9 | **3.9**; 6.1; 8.4 | 1.7 |
| `BURST` in `--headroom 1.2 --rate 100 --bursts 20` | 1.55; 1.7; 1.8 | 1.62; 1.8; 2.0 | 2.3 |
| 16,400 notes a party, after two idle minutes; its share of merges | 1.14; 1.15; 1.3; 55% | 1.14; 1.2; 1.3; 12% | 1.2, and 2.5 at most; a sixth |
| The same from cold | 1.18; 2.6; 3.5; 55% | 1.16; 2.5; 2.9; **35%** | |
| Ordinary traffic | 1.14; 1.20; 1.3 | 1.14; 1.25; 1.6 | no slower |

The figures for idle minutes and merges in the first column are from the old planner just before this work. `limit` varies
much by seed. On seeds 77 to 79 the old planner had 3.52, and the new one 1.86 before its last tuning, so the target is met only
narrowly and not on every seed.

### Each rule

This is `limit` on seeds 77 to 79, before room was cut unevenly. "None" is the new code with the four rules switched off, which
lacks the old planner's own way of keeping notes back, and so is worse than it.

| | Alone | Refused | Proofs a request | All but this one |
| --- | --- | --- | --- | --- |
| None | 4.12; 10.3; 55 | 16.10% | 0.665 | |
| Shape | 3.09; 6.9; 33 | 16.05% | 0.647 | 2.46; 5.1; 9.8 |
| Claim in turn, with netting | 3.96; 6.5; 13 | 16.13% | 0.665 | 2.15; 3.7; 14 |
| Supersede | 3.03; 6.4; 15 | 16.09% | 0.668 | 2.17; 3.4; 6.8 |
| A refusal stands | 3.52; 7.8; 55 | 16.21% | 0.661 | 2.24; 3.4; 6.4 |
| All four | 1.86; 2.9; 5.3 | 16.32% | 0.644 | |

The gate alone took a bank's slowest single grant from 42 to 2.3, and a colleague's draw from 10.8 to 2.7. Refusals beside
files went from 15.12% to 15.16%. Beside floods they went from 15.3% to 16.1% with all the rules. Merging for gain acts
only in the rows with 16,400 notes, where proofs a request fell from 1.87 to 0.95. With `--headroom 1.2` those wallets had
40; 66; 120 and now 36; 60; 107, since the notes force the merges.

With real processes, a colleague's cent beside 6,000 rows that draw and repay in turn took 1.7 s, where it had taken 23.6
just before and 4.4 in release 0.2. The file itself takes 25 s, and took 6 before its order was kept through a freeze. With 200,000 rows
awaiting approval, a draw with a 5 ms proof took 0.02 s, as it did with none. A stop of a line with 200,000 undecided payments
still holds up the bank once, for about 3 s. The line book rewrites them all in the task that reads the seal.

### An abandoned proof must not show

Every attempt asked a quorum for its position as it started. A Confirm with no transaction a second later would have told a
relay that requests were competing for notes. Now an attempt asks at 0.45 s, and can be abandoned only before that. On seed 1,
`limit` had 1.73 with a window of 0.4 s and 1.64 with 0.6 s. The longer one was not taken, since across sites the answer could
then come after the proof, and refusals would be sent later than commits.

### The first misses

[The next section](#runs-and-the-other-misses) takes these further.

- **An exporter's file is slower than in 0.2.** Keeping its order through a freeze, as described above, made each refusal wait
  for the seal of the draws before it. We first believed that no figure had moved, but `files` had gone from 19 to 102 s. A run puts
  those rows in one transaction, which a freeze stops whole, and gets 28. That is 64 rows a turnaround, of which nearly half are
  refusals, after some rounds to bring the sealed balance low enough for them to be true. Reaching 10 needs repayments to run
  ahead, and a refusal that a freeze then calls for would be true nowhere. Not proving a run's refusals early gained nothing.
  Saving them as rulings that hold only if the run commits would free their space, and is untried.
- **`race` from a new ledger.** Its opening balances are eight notes, and a transaction spends six, so a race for all of it takes
  two rounds. Merging down to six within seconds gave 1.53, but a prompt merge shows a relay when a note came. Wallets do it after a
  quiet minute, by the count of notes and not their amounts. Packing the largest requests first gave 2.26, and slowed `limit`.
- **`CASH`.** Paying out all of its cash leaves the party's debt in two notes, and twenty repayments a second then each need one
  of them and a new note of cash. Splitting change even while requests wait helped on seed 1, from 3.9 to 2.4. An idle wallet
  could split its notes, but whether it did would show the outcome of its first request, so that was not built. The experiment never
  finished such traffic. We did not find out why, but a repayment can need over six notes while its debt and its cash each
  need fewer, so a claim counts them together. A property test holds that.
- **A dormant party gains nothing, and can lose.** Our burst never showed the 3.1 that had been reported. With 500 draws in one second
  and `--headroom 1.2` it went from 1.9 to 2.9, because its first transaction sweeps eight notes into six. Not sweeping large notes
  gave 1.9 again, but cost `limit` 2.09 and `files` 2.12. From one note both planners take 3.9, and that needed debt to share an
  output with room. Without it the new one took 4.8.

### What failed

| Idea | Result |
| --- | --- |
| Doubtful refusals take every other start | `limit` 2.12 in place of 1.69. They now take starts only from rows |
| Keeping eight notes a side; four | `limit` 2.14; `files` 1.35 in place of 1.25 |
| Best fit of several small notes | About 0.04 on `limit`, for a search. Cutting room one to two gives as much |
| Counting dust among the notes that a member keeps | A bank's grants queued for its one large note, for up to 15 s |
| Up to 128 rows overtake a stuck one | A bank's single grant stood behind them all, for 3.1 s. With none, its file took 71 |
| A single request shares a transaction with rows that wait for an earlier seal | 5.75 s beside a revolving file |

With approvals and restarts modelled as the engine has them, the property test of a file's order failed once in 4,000 seeds. Rows
that had overtaken a held one were entered as single requests after a restart. One more seed in 90,000 had a row count on a job in
flight, which a transaction from before the restart then took apart. After both fixes 108,000 seeds pass.

## Runs, and the other misses

Figures here are from `planning_bench` on the full workloads above, pooled over seeds 301 to 303. Tuning used 201 to 206, apart from two last
changes that were checked on these seeds: small notes first, and a bank's early refusals. The real processes [below](#on-real-processes) had other seeds again.
"Before" is `dca87bc`. Cells are the p99, p99.9 and maximum.

### A file at its limit

Its 2,000 rows need 32 transactions, or 4.9 s on 8 cores. The room runs out near row 1,330, and from there each row's outcome depends on the one
before. Every transaction then waited for the seal of the last, so 24 files took 23.8 s on average and 28.8 at most.

But only the *sending* has to be in order. A run is now proved at once and sent on its predecessor's receipt, and is dropped if that one fails.
The rows that have committed are then always a prefix of those that depend on each other, so a freeze or a restart finds nothing to repair.
That replaced three rules: refusals tied to one transaction, draws that followed reliant rows, and rows that were resumed after a restart.
The planner still grew, from 2,070 lines to 2,270, since choosing where a run ends is new.

| | Mean of 24 files | Slowest | Slowest single request | Refused | Proofs a row |
| --- | --- | --- | --- | --- | --- |
| Before | 23.8 | 28.8 | 2.42 | 11.06% | 0.031 |
| Runs | 13.3 | 16.5 | 2.18 | 11.11% | 0.033 |
| Without netting a run, so that it needs its predecessor's change | 18.0 | 21.9 | 3.16 | 11.09% | 0.035 |
| Without passing over refusals, so that each new low takes a turnaround | 15.3 | 20.4 | 2.02 | 11.09% | 0.033 |
| Sent on the predecessor's seal, not its receipt | 14.1 | 17.3 | 3.13 | 11.09% | 0.034 |
| The longest run, not the one that leaves least room | 13.5 | 17.5 | 2.27 | 11.07% | 0.031 |

**The target of 10 s is still missed.** We computed a floor for consecutive runs, with notes that divide perfectly and refusals that need no seal. It is 7.6 s on
average and 9.9 for the slowest file. It is above 4.9 because a large repayment often feeds more than 64 later rows, which must wait for its change.
A refusal must also have been true, so one seal has to show a low balance first. That makes 8.9 and 11.2. Traces show the other 4 s. The last of the room is
the change of some twenty notes, and gathering it takes two or three turnarounds, and a second low is often needed.

Letting repayments run ahead once that low is sealed would cost a turnaround too, by arithmetic, and would need a second saved balance. It was not built.
These were tried on the tuning seeds, where the mean was 12.2 to 12.4:

| Idea | Mean |
| --- | --- |
| Waiting for notes in place of a run of under half the length | 12.6 |
| Sweeping all free room into each run | 13.7 |
| Looking 2,048 rows ahead, not 256 | 12.4 |
| Runs for all rows once a refusal is in sight | 12.1 to 12.6 |
| Ending a run at its lowest point, however short | 12.8 |

The first version did not prove a run's refusals early. That took a bank's file from 68.0 s to 71.5, since each of its refusals needs a transaction. It is 68.3 again.
The model flatters both: a refusal that is proved half a minute early would in truth outlive its root.

A new property test has freezes, failures, approvals, restarts and a reserve, on files of up to 250 rows. About one seed in 800 lost a file's order, and the planner
from before failed it too. The traces that we read all had a reserve, an approval and a restart. Rows that overtook one awaiting approval may still commit after the restart,
so earlier rows yield to them, or the reserve's notes could pay for both. The wallet cannot tell whether those rows were really sent, and we kept the reserve whole
at the cost of the order. For a while the test had only two of those three at once, and 24,000 seeds passed. That hid the fault, so it has all three again. The manual states the exception.

### Repayments whose cash has just come

The floor is about 2.3 s, not 1.7. The payment before them leaves the debt in two notes, and a transaction has five inputs for cash beside one for debt. So the first
turnaround serves about ten of its 26 requests, unless a large note of cash comes early, and the p99 is only the slowest two of a party's 200. An idle wallet could split
its debt beforehand, but that would show a relay that a request had been large.

The traces showed two faults. A sweep for the smallest cash took notes of debt that held a few cents. And **a large repayment could starve**. It needs all the cash that later
ones leave, and each merge for it also carried later ones, which spent what it had gathered. Under a minute's stream it waited for the whole minute in 10 of 40 seeds,
and now waits 13 s at most. This may be what stopped the first experiment.

| | `CASH` | Proofs a request |
| --- | --- | --- |
| Before | 3.41; 5.6; 6.6 | 0.648 |
| Now | 2.53; 4.6; 6.9 | 0.659 |
| Without small notes first | 3.02; 6.2; 8.2 | 0.659 |
| Without that, and with the old sweep | 3.22; 5.6; 6.6 | 0.659 |
| Without that, and with merges that carry any request | 2.84; 5.8; 9.5 | 0.659 |

Nothing is refused there. On the tuning seeds, at about 2.5, merges that carry nothing gave 3.17, cash in a note of its own 3.93, and claims that prefer
free notes 2.54 to 3.51. Adding one note for each request gave 2.40, but did nothing at a limit. Small notes first also takes `limit` from 1.75 to 1.70, with refusals unchanged at 16.36%.

### The race

A new ledger opens each balance as eight notes. With `--headroom 1.2`, 0.17% of all requests are a quiet party's one request for seven or eight of them. Each needs a merge and then
its own proof, so **from a cold start the p99.9 cannot be under 2 s**, whatever becomes of the racing clerks. We had blamed those.

A wallet used to wait a minute after its start before it merged down to six notes, as it does after a request. Now it begins on the slow timer at once.

| `race` | Cold | After 30 idle seconds | Proofs a request, cold | Refused |
| --- | --- | --- | --- | --- |
| Before | 1.23; 2.57; 4.1 | 1.21; 2.53; 4.2 | 0.631 | 0.30% |
| Now | 1.18; 2.22; 3.2 | 1.16; 1.45; 3.5 | 0.641 | 0.30% |

Merging on the first tick would meet the target from cold too, but a note that came just after a start would then show. Proving the refusals that will soon be true apart from
the others took the slow requests of a cold start from 1,720 to 1,422. It does nothing once a race is one transaction, and was not kept.

### The rules that the first table left out

| Rule | Traffic | Without | With | Refused | Proofs a request |
| --- | --- | --- | --- | --- | --- |
| Single requests first | `files`: the slowest single request | 44.5 | 2.33 | 14.71%; 14.70% | 0.640; 0.640 |
| Merge for gain | 16,400 notes, two idle minutes on: the merges' share | 56% | 9% | None | 1.894; 0.922 |

A start costs about 2 ms of CPU whether 20,000 or 200,000 rows wait: `planning_bench` takes 0.76 s for the 400 transactions of one such file, and 8.2 s for the 3,600 of the other.

### On real processes

`bench/one-machine` has a case for each row, with the 300 busiest exporters at the traffic that each has in a full peak, five validators and the `delay` prover.
On a quiet machine of 32 virtual cores, just before `95160021`, we first ran up to nine such clusters at once to save time. That was a mistake. The control of ordinary traffic
had a p99 of 3.4 to 7.6 s and commits of over a second, so the figures for `limit`, `race` and `paybacks` say nothing of the planner. Every answer of the 30 runs was right.

Two cases can still be read. `aged` was measured after the others had ended: 1.13 s, a maximum of 1.17 to 1.27, and 9.4% to 10.5% merges. In `beside-files` the slowest of eight files took
16.6 to 18.5 s and the slowest single request beside one 2.25 to 2.34, even with slow commits. [performance.md](../docs/performance.md) has the current figures.

The second measurement started its clusters in turn.

Real processes at e1fa01ac on a quiet machine of 32 virtual cores: 5 validators, 2 relays, the `delay` prover, fresh seeds, every answer right.
Command: `scripts/build; SEED=S bench/one-machine CASE`. Two to four separate clusters were up at once, started in turn so that heavy traffic did not overlap. The commit's p99 was 19 to 33 ms (36 to 80 in paybacks).
`busiest`, `limit`, `race*`, `paybacks` and `beside-files` have the 300 busiest exporters and 40 banks, each exporter at its full-size rate (1,464 a second in all; 366 beside files). The 2,700 quiet exporters are left out.

| Row | Case, seeds | Target | Measured, s | |
| --- | --- | --- | --- | --- |
| Ordinary traffic, p99 (control) | busiest 510 (one run) | 1.16 | 1.144 | met |
| limit p99 | limit 511-513 | 1.7 | 1.55, 2.06, 1.65 | two of three |
| limit p99.9 | | 3.0 | 2.73, 3.08, 2.74 | two of three |
| race p99; p99.9, wallets up for 30 s first | race-settled 511-513 | 1.25; 1.7 | 1.18, 1.18, 1.19; 1.47, 1.44, 1.47 | met |
| race from a cold start | race 514 (one run) | 1.25; 1.7 | 1.17; 2.41 | p99.9 **missed** |
| files apart from rows, p99 | beside-files 521-523 | 1.25 | 1.15, 1.16, 1.16 | met |
| Tight limits with payments, p99 of all requests | paybacks 511-513 | 1.3 | 1.35, 1.31, 1.28 | one of three |
| ... of draws and repayments; payments; grants | | | 1.15-1.22; 1.16-1.21; 1.47-1.49 | |
| ... of repayments that need cash just paid back | | 1.7 | 1.84, 2.31, 2.11 | **missed** |
| A dormant party's burst, p99 | bursts 521-523 | 2.3 | 1.60, 1.60, 1.67 | met |
| Slowest single beside an exporter's file | beside-files | 2.6 | 2.23, 2.21, 2.11 (uploader 1.13 at most) | met |
| ... beside a bank's file | bank-file 521-523 (2,000 exporters) | 2.6 | 1.99, 2.04, 2.08 (uploader 1.68 at most) | met |
| ... a colleague's beside a flood | beside-floods 431-433 (*) | 2.6 | 2.50, 1.73, 1.90 | met |
| ... the flooding clerk's own, which counts as part of the flood | (*) | 2.6 | 7.4, 8.1, 8.8 | **missed** |
| An exporter's file, slowest of 8 | beside-files | 10 (0.2: 18.6 in the model) | 14.9, 14.2, 14.7 | **missed**, but no longer a regression |
| A bank's file | bank-file | 69 (a model figure) | 71.7, 72.6, 71.5 | model 68.3 against 0.2's 68.4; 0.2 was not run for real |
| 16,400 notes a wallet, two idle minutes: p99; max | aged 421-423 (*), 304 wallets | 1.2; 2.5 | 1.13 each; 1.17, 1.17, 1.27 | met |
| Merges' share of that minute's proofs | aged | a sixth | 10.5%, 9.4%, 9.6% | met (35% from cold, in the model) |

(*) From the earlier call, just before 95160021, in which I ran up to nine clusters at once and overloaded the machine. Aged's minute came after the others had ended. Floods had commits of 430 to 770 ms.

`limit`'s second seed, and the grants' 1.48 s in `paybacks`, have not been traced. In the model, `limit` at full size has 1.70 and 2.94 over three seeds.

On sixty machines, merging down to six notes from a wallet's start has a cost. The benchmark's wallets idle for half a minute before the peak, and the p99 of its first 3 s rose to 1.46 s. The later seconds have 1.17, as before.

### Two faults that more seeds showed

**Two runs could wait for each other for ever**, in one of 27,000 seeds of `MixedTraffic`. A run that only refused rows also carried a doubtful refusal, and so waited. The file's next run followed it, and the doubt
could end only when that one committed. A job that commits was already dropped in such a case, and now any run is. 90,000 seeds then passed.

**The loss of a file's order, with a reserve, an approval and a restart, is not fixed.** The likely cause is that a row is saved as having overtaken when its proof starts, though a run is sent only after the runs before it have committed.
After a restart the earlier rows then yield to a row that cannot have been sent. With all three allowed, 15 of 30 rounds of 400 seeds fail, such as `PLEDGER_ROUND=5`. The three rounds that CI runs happen to pass.

| Tried | Rounds that fail | Why it was not kept |
| --- | --- | --- |
| A row never yields to a later one of its own file | None | By reading it is unsafe. A colleague may have taken what a row that awaited approval needed, and that row and the one in flight could then share the reserve |
| A refusal never yields | 15 | No gain |
| Save every row of a file while any request is kept back | 4 | It does not cure it |

The next design is for the earlier row to wait, with the later one behind it, until the roots of the transactions from before the restart have expired. That needs the wallet to ask an idle ledger for seals.
Release 0.4 [fixed it another way](bugs/POOL-7-file-order-with-a-reserve.md).
