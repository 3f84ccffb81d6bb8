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

The planner judges all waiting requests again at each start, which is what keeps it free of state to repair.
A file of 100,000 rows costs 20 s of CPU over its 196 s.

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

- **A refusal** that depends on earlier draws now waits for their seal. No figure of `planning_bench` moved.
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
