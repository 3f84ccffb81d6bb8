# The baseline

The first commit on which the main job ran from end to end, tagged `baseline`:

    292ee973be95acca557686a4886e7a411dcf9d15

It is not the simple design that we had planned for this point. The measurements made before the
design already showed that a leader which carries bodies saturates near 6,000 tx/s, so the first
version spreads bodies around the leader, shares proof checks between two operators, and uses counted
and shared notes. None of it had been profiled or tuned. The simpler designs were built afterwards,
to compare; their journal entries name the commits.

## Figures

`pledger bench generate --seconds 20`, then `pledger bench --prover delay --validators N`: 3,040
parties and 40,133 requests at 2,000 a second, with two relays, all on one 32-core AMD EPYC machine.
One run each. Compilers were running beside it (load average 18 before the first run), so the figures
say little more than "far too slow".

| Validators | Ledger tx/s | Entry to answer, p50 | p99 | Submission to commit, p99 | Proved again | Answers |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 1,270 | 1.69 s | 4.04 s | 1.37 s | 0 | all right |
| 60 | 354 | 17.5 s | 59.7 s | 14.1 s | 6,416 | all right |

With 33 parties at 100 requests a second, the same build had a p99 of 1.029 s. So the design was
sound and the trouble was CPU: the run on 5 validators used 640 core-seconds, of which proof checks
explain 110. Opening the wallets took 14 s.

## Against the final code

`baseline` and `35e9d46` alternately, three runs each with fresh seeds, on a 32-CPU AMD EPYC virtual
machine that ran nothing else: `PLEDGER=PROGRAM SPAN=10 bench/one-machine roomy sixty-unshared`, with the
script of `35e9d46`. That is 3,040 parties at 2,000 requests a second for 10 s. Every answer was right.
† marks a run in which the host took 2 to 5% of the CPU time; in the rest it took under 1%.

| | `baseline` | `35e9d46` |
| --- | --- | --- |
| 5 validators, shared transactions: entry to answer, p99 | 1.42, 1.74, 1.60 s | 1.06, 1.06, 1.20† s |
| submission to commit, p99 | 235, 549, 427 ms | 30, 24, 146† ms |
| proofs a request | 0.81 to 0.83 | 0.86 to 0.87 |
| 60 validators, no sharing: ledger tx/s | 509, 511, 553† | 1,971, 1,965, 1,798† |
| submission to commit, p99 | 12.5, 11.9, 12.9† s | 0.33, 0.34, 1.15† s |
| entry to answer, p50 | 12.8, 11.1, 11.6† s | 1.21, 1.21, 1.30† s |
| entry to answer, p99 | 37.2, 31.8, 55.3† s | 1.62, 1.68, 3.52† s |
| proved again | 2,835, 951, 1,571† | 0, 0, 0† |

The final code carries 3.8 times as much on sixty processes, by the medians, and there it is limited by
what is offered. It makes about 6% more proofs a request; we did not trace why.

## Against the first tuning

The same comparison, earlier, with `795a8e1`. Every answer was right.

| | `baseline` | `795a8e1` |
| --- | --- | --- |
| 5 validators, shared transactions: entry to answer, p99 | 1.63, 1.41, 1.34 s | 1.08, 1.07, 1.08 s |
| submission to commit, p99 | 427, 245, 192 ms | 37, 33, 34 ms |
| proofs a request | 0.82 | 0.85 to 0.86 |
| 60 validators, no sharing: ledger tx/s | 500, 557, 502 | 1,762, 1,791, 1,717 |
| entry to answer, p50 | 12.6, 11.4, 14.0 s | 1.64, 1.62, 1.63 s |
| entry to answer, p99 | 34.6, 38.2, 38.2 s | 8.2, 7.2, 8.7 s |
| proved again | 1,706, 1,079, 2,991 | 0, 0, 0 |

So much of the baseline's 4 s on five validators was probably the compilers beside it. The other two
pairings (5 without sharing, 60 with) were not compared.

## Why sixty processes missed 2,000 tx/s at `795a8e1`

`bench/cpu-by-thread` showed 8.5 cores of proof checks, 6.8 in helpers (by `perf`, mostly libsodium,
which checks bodies' signatures) and 3.4 voting. We varied the least gap between one validator's
batches, in runs of 15 s. † marks a run in which the host held back the CPUs.

| Gap | Ledger tx/s | Submission to commit, p50 |
| --- | --- | --- |
| 180 ms | 1,699; 1,440†; 1,357† with all data in memory | 446, 712†, 756† ms |
| **360 ms** | 1,891; 521† (39% of CPU time stolen) | 382, 2,592† ms |
| 630 ms | 1,417; 1,296† | 757, 805† ms |

We kept 360 ms, on thin evidence: one quiet run of each. Two guesses were wrong.

- **The disk**, since it took 380 MB/s with 64 threads blocked. Data in memory was no faster.
- **The busiest wallet's window alone**, which halves when an answer takes 750 ms. That fits the 630 ms
  runs, which left a third of the CPU idle, and banks' grants having a p99 of 2.2 s beside everyone's
  8 s. But traffic spread more evenly missed too (1,793 to 1,920 tx/s), with slower commits.

[Cheaper bodies](cheap-bodies.md#sixty-processes-on-one-machine) later closed the gap on a quiet
host. Over 60 s, `35e9d46` carried 1,988 tx/s with a p99 of 2.6 s from entry to answer. When the host
took 3% of the CPU time, it carried 1,870 with a p99 of 5.8 s.
