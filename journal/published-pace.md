# Validators and relays publish the pace

**Decision:** servers say what they can bear, and wallets believe the median. The design that lost is at `8721412`, with the same model.

## The problem

[Wallets guessed](pacing-by-the-ledgers-rate.md) at overload from the rate in the seals, from the queue that their commits met, and from `busy` answers, which cut [a limit](simpler-link.md#the-limit).
Two constants assumed a ledger of 20,000 transactions a second. On a ledger of 12,000 the model's p99 was 34 s, and at twice any ceiling thousands of proofs went stale.
Nothing slowed wallets when relays could not send the feed.

## The design

| Part | What it does | Why |
| --- | --- | --- |
| A validator's pace | A straight line in the use of its verifiers, plus a slow, exponential correction for backlog and refusals | The use is demand times the real cost of a proof over the cores, so it needs no size of ledger |
| A relay's pace | The exponential curve alone, over the newest seals that are wanted and `feed_mbit` | A link is no trouble until it is nearly full. Detail files count only as far as their share has lasted, which leaves out restarts |
| No integrator | Each pace is a fixed function of an average | Sixty integrators with slightly different loads would drift to opposite ends. We only reasoned about that |
| A header | A validator's is encrypted to the call | Wallets of 0.2 refuse a longer reply, and in the clear a relay could speak for every validator |
| The wallet's belief | The median of three validators, and the lesser of two relays | It is never above an honest word |
| Its own lag | More than eight seals behind counts as a pace | A relay without `feed_mbit` [cannot see the queue in the network](feed-on-full-links.md). This has a unit test, and no run on full links |
| The cap | Its commits of the last two proofs' time, plus an allowance that the validators' pace shrinks | A gap cannot slow full transactions. A fixed cap would be too small for a bank, or too large for thousands of wallets on a small ledger. We did not build one |

## The model

`wallet_bench overload` runs the real pacer, client and validators' pace for a minute from a cold start, in virtual time, at a twentieth of the size and with one seed. It has no notes, and
all its validators share one queue. *Shared* is 100,000 requests a second on 64 cores, and *unshared* has one request in each transaction. Each pair is old and then new.

| Load | Ceiling | p99, s | Commit p99, s | Stale proofs | Ceiling used |
| --- | --- | --- | --- | --- | --- |
| The peak | 22,000 | 1.147; 1.149 | 0.03; 0.03 | 0; 0 | |
| The peak, on slow validators | 800 | 35.4; 7.5 | 28.6; 5.3 | 142; 0 | 98%; 97% |
| Shared | 22,000 | 1.36; **1.45** | 0.08; 0.13 | 0; 0 | 63%; 64% |
| Shared | 18,000 | 1.60; **1.68** | 0.18; 0.59 | 0; 0 | 77%; 70% |
| Shared, with commits of 250 ms as across three sites | 18,000 | 1.69; 1.69 | 0.35; 0.35 | 0; 0 | 76%; 70% |
| Shared | 12,000 | 34.0; 2.6 | 1.6; 1.1 | 0; 0 | 95%; 84% |
| Shared | 8,000 | 54.4; 6.9 | 2.7; 2.4 | 0; 0 | 98%; 94% |
| Unshared, at 97% of the ceiling | 20,600 | 1.33; **1.72** | 0.17; 0.69 | 0; 0 | 95%; 95% |
| Unshared, at twice the ceiling | 10,000 | | 24.6; 4.5 | 1,587; 0 | 98%; 98% |
| The same across three sites | 10,000 | | 21.1; 4.1 | 1,212; 0 | 98%; 98% |
| The same on slow validators | 2,000 | | 34.3; 6.9 | 891; 0 | 98%; 98% |

At twice the ceiling, every two seconds after the first ten used all of it. The old design is a little better on the ledger that it was tuned for, and far worse on any other.
The loss at 97% has not been traced. We suspect that the cap holds wallets back while their commits are still few.

## What failed

These were a few lines each, and were not committed. Figures are for the shared load with a ceiling of 18,000, unless they say otherwise.

| Tried | Result |
| --- | --- |
| Only the exponential curve | It swung with a period of 6 to 8 s, down to 11% of the ceiling, with a p99 of 4.8. Refusals rise too steeply near the ceiling to steer by |
| A first part in the square or cube of the use | It still swung, with a p99 of 1.9 to 2.3. The straight line gave 1.6 |
| Weighing each sample by the time before it | The use came out too low, since a call after a lull finds the verifiers idle |
| No slow start | 4.05. No pace can reach wallets until their first proofs have ended. It stays as the first size of the cap |
| A slow start of 250 ms | 1.44, but 1.21 at the peak. We kept 167 ms |
| An allowance in inverse proportion to the pace | Banks built a backlog after a cold start, so it goes by the cube |
| Pauses after `busy` that grow with a record's age | 2,707 stale proofs at twice the ceiling, since young records won. Sending the oldest first left 1,052, and pauses that shrink with age left none |
| A cap from one second's commits, with full transactions unspaced | Answers came in bunches, each of which doubled the next. The overload test got as few as 1,057 answers, where it needs 1,700 |

## Real processes

`bench/overload` ran five validators and two relays on a machine of 32 virtual cores, once for each design. The new one was `f5289e3`, before a rebase.
In the first table each validator had one core, and three cases ran side by side.

| Case | Old | New |
| --- | --- | --- |
| Unshared, 1,800 a second for 30 s: carried in each 5 s | 760 to 829 | 768 to 924 |
| Its `busy` answers; proofs made again | 120,816; 0 | 56,265; 0 |
| Shared, 2,400 requests a second from 260 exporters: p99; maximum | 3.65; 20.2 s | 2.44; 8.3 s |
| 500 requests a second, which is under half the ceiling: p99 | 1.152 s | **1.179 s** |

The last row is the price of acting before a queue forms. The next cases had 760 wallets and 500 requests a second. **Five ran at once and filled the machine**, so that even the healthy one had a p99 of 2.8 s
with the old design and 3.5 with the new. They compare the designs, and do not test the targets.

| Case | Target | Old | New |
| --- | --- | --- | --- |
| Relays that can send 70% of the feed: p99; proofs made again | 3 s | 24.5 s; 889 | **4.65 s**; 1 |
| A third | All answered | Not finished in 115 s | All answered, with a median of 2.7 s and a p99 of 48. 1,061 proofs were made again |
| After validators hang for 25 s, the median party's last answer; the last of all | 3 s | 6.5; 17.2 s | **5.5; 13.8 s** |
| After relays hang | 3 s | 9.7; 20.8 s | **11.2; 15.0 s** |

The peak with 3,040 wallets also filled that machine, whose host took 1.7 times as much time from the new design's run: 2.5 s with the old, and **4.0** with the new. Wallets were then three seals behind, which at that commit
counted as a pace. So `c96bbac` allows eight, and no longer lets a relay's pace shrink the cap. That has not been timed on a quiet machine.

With a third of the links, the median wallet fell 18 s behind, so even the slowest pace did not shrink the feed enough. By arithmetic, most transactions are then quiet wallets' and banks' grants, which no gap joins.

**Recovery misses 3 s.** The last answer was a bank's in nearly every run. By reading, it has eight notes and needs one for each grant, so a backlog of 50 takes several rounds of 1.3 s.
At the peak the busiest exporter has 5,575 requests waiting and proves 512 a second, which is 11 s whatever the pace. Proving during the outage would use up its notes first.
We guessed that relays turned the benchmark's one address away for its abandoned handshakes, but lifting that limit changed nothing.

## What is left

Three things decide when a proof starts, in place of six: the provers' slots, the cap and the gap. The slow start and the wallet's own lag live on as inputs to the last two.

We count each `constexpr` line in `wallet/link` and `wallet/outbox`, apart from tests, HTTP statuses and the histogram's buckets. There were 80 at `dca87bc`, and there are **49, against a target of 30**.
The limit and the guesses took 16 with them, net. Sharing six spans of time took 16 more, and one was added meanwhile. The servers gained 13. Most that remain choose validators and relays and time hedges, where
[each removal that we tried](simpler-link.md#each-removal) cost latency after a failure.

One fault storm had taken about a minute to clear its backlog, and that **has not been traced**, since it did not recur. In `scripts/faults storm --seed 9522 --rate 100` on a shared machine, the added load's longest wait was 28 s before and 20 s after,
and the check settled in 35 and 24 s. No promise broke.
