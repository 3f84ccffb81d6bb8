# Proofs are checked as records come

## The problem

At 19,400 tx/s on 60 machines, a record waited 58 ms for its batch and 120 ms for the batch's proof
checks, on average, while the machines were 14% idle. Three things fed one another:

- Checks began when a batch was cut. A batch of 32 put 64 ms of work on its origin and on a random
  co-signer at once, and such bursts collided.
- Batches were half their own latency apart, so a longer check made a larger batch, and a longer check.
- Nothing took work away from a slow machine. It accepted 256 records or more before it said `busy`,
  and each validator takes more than 1% of the traffic, so the slowest one set the p99.

## Options

| Option | State |
| --- | --- |
| Check at the cut | The code before `2e56ea0` |
| **Send each record to the co-signer as it comes, and sign at the cut** | Chosen, `2e56ea0`. It costs one more message a record between two validators. At light load a batch is one record and one message, as before |
| Sign small batches, and broadcast several together | Reasoned only. Every validator would pay for each small batch: its signatures, and its id in the log |
| A slow origin has two others verify for it | Reasoned only. An early `busy` moves the same work, and the envelope and the 59 sends too, for one of the wallet's round trips. The origin also stays a signer, so `invalid` is still its own verdict |
| Replies carry the co-signer's backlog, and origins pick the better of two | Reasoned only. An origin asks each of 59 peers once in 2 to 3 s, so it would choose on old news |
| **A co-signer declines if it is further behind than the origin** | Chosen. The news is fresh, no proof is wasted, and the round trip passes while the batch is still open. The limit is relative, so a cluster that is evenly busy declines little |
| Cancel the loser of a hedge | Not built. With streaming it has done most of the work by then. A hedge now waits at least as long as the batch would take to verify again |

Co-signers used to be ranked by the lateness of their signatures, and a bad record faded so that the
peer was tried again. Across three sites, that sent about one batch in fourteen to a second co-signer,
and a client waited for each such try. Pings now find who is near, at 20 small messages a second.

## What the model showed

The design was chosen on a model, since no real machines were to be had at the time.

`flow_bench` runs the real validators in virtual time. Messages cost CPU and a place in one queue on
each machine, proofs get the cores that are left, and the worst machine is twice as slow as the best
at all but proofs. Disks and replay take no time, and a client that is told `busy` tries two more
validators at random. The costs are estimates, so only the comparison means anything. 24 validators at
8,000 tx/s have the proof load of 60 at 20,000. One run each; p50 and p99 in ms.

| Case | Before | After | With the backlog estimated |
| --- | --- | --- | --- |
| `--taken-cores 1` | 35, 832 | 24, 64 | 25, 70 |
| `--taken-cores 1.4`, nearly full | 151, 876 | 58, 163; 1.2% gave up | 58, 129; 1.1% gave up |
| `--taken-cores 1 --rate 20000`, overloaded | 544, 1,281; 11,246 tx/s | 228, 561; 11,292 tx/s | 125, 282; 11,381 tx/s |
| 60 validators at 2,000 tx/s | 18, 27 | 15, 21 | |
| 30 at 1,000 tx/s, in three sites | 204, 280 | 167, 169 | |
| `all`: 5 of 8 cores at 2,000 tx/s | 14, 26 | 12, 35 | |

Proofs a record fell from 2.05–2.11 to 2.01–2.03. The ceiling did not move, since the model has no
cost that these changes remove. The middle column had broadcasts 80 µs apart for each voter, and the
product has 100.

Our first measure of backlog was the age of the oldest waiting check. It lags: a starved validator
takes 60 ms of arrivals, which may be 300 ms of work. The last column also multiplies the queue's
length by the recent wait for each record ahead.

## Pace

The old rule could not tell distance from overload: across three sites records waited 37 ms for their
batches on idle machines. It also acted only once a machine was full, and a fast origin never felt what
its small batches cost a slow peer. The gap now comes first from the ledger's rate, which every
validator knows: bodies get the CPU time that records leave. Feedback remains for what that misses,
but only on latency above the recent least.

We dropped one rule on paper: charging each batch for its records, so that the gap is `least / (1 - rate
* cost)`. It has a pole just above the rate that we need.

At 2,000 tx/s the leader made 150 entries a second, though it could broadcast 280 times. Entries had a
pace of their own, slower than that of broadcasts, so a bare commit notice or a round of read
confirmations could take the turn between two entries and delay the second. A heartbeat did the same.
There is now one pace, and an entry rides on whatever leaves, heartbeats included.

Sending the co-signer's signature straight to the leader would save one hop of about 1.5 ms, and
sending entries first to the 40 quickest followers a fifth of the leader's packets. Both were reasoned
only, and judged not worth a second path.

## When everyone verifies

We had meant to overlap the origin's check with the others'. With batches of one that saves 2 ms, and
it would let anyone who can reach a validator fill every log with forged proofs. It was not built.

Five real machines had shown a p99 of 172 ms with proofs taking 54% of their cores. The model gives
such a tail when one of the five is nearly full, or when the host holds up verifier threads
(`--steal`), since one unfinished proof stops everything that is ordered after it. That makes these
causes plausible, and does not prove them. A record meets the backlog twice here, so `busy` comes at
half the backlog. The p99 in ms, at 2,000 tx/s:

| `--taken-cores`, `--steal` | Before | `busy` at 60 ms | At 30 ms |
| --- | --- | --- | --- |
| 1.5, 0.13 | 85 | 74 | 77 |
| 1.8, none | 261 | 25 | 25 |
| 1.8, 0.13 | 118 | 166 | 101 |

Running a stalled check again on another thread was not built.
