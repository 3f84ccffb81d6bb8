# Notes and starts for a busy wallet

## The problem

A proof ties up at least one note for a turnaround of about 1.3 s, and a wallet at rest has six of each side. A transaction makes three notes, or two if it has a counterparty.
So a bank needed six turnarounds to make notes for 320 cores, and an exporter with 1,800 requests a second took many seconds to work off its first backlog.

Unless it says otherwise, a figure is from `planning_bench`, on seed 1, which the changes were tuned on. Every answer is checked there.

| Name | Workload |
| --- | --- |
| One wallet | 1,800 requests a second for 60 s on 32 cores, from eight notes of each side |
| The busiest | The 500 busiest exporters at ten times the peak, for their first 4 s, from six notes of each side, with commits of 50 ms |
| A bank's file | 4,000 grants to 4,000 exporters on 320 cores |

## Options

| Design | Why not, or why |
| --- | --- |
| More outputs | Every transaction has one shape, so all would pay. Six outputs still need four turnarounds for 320 cores |
| [Spending unsealed change](spending-unsealed-change.md) | No design is both private and honest on the mock |
| Always keeping a note for each core | A firm with a large machine and one draw a day would need two turnarounds for its whole limit |
| **Equal pieces in a kept note** | Format 1 had them, so the relation already spends them. Their number is a power of two in four spare bits of the own box |

Pieces are only for a rush: when the free notes are no more than the jobs in flight, or transactions are over half full. A wallet that has once kept many cores busy keeps a note for each when it rests, and remembers that across restarts.

## What each change gains

| Change, each on top of those above | Before | After |
| --- | --- | --- |
| Pieces, and a pacer that knows the backlog: a bank's file | 21.3 s | 14.8 s |
| The same: one wallet's p99 | 2.36 s | 1.55 s |
| The same: the share of the busiest that is over 1.3 s. "Before" had 56 cores for each | 18.9% | 4.2% |
| No young proof is replaced if it is three quarters full: one wallet's p99 | 1.55 s | 1.40 s |
| Spending as few notes as possible until there are two for each core: the share of `roomy` over 1.3 s | 0.19% | 0.11% |
| Three notes for each busy core, not two: the share of grants over 1.3 s, if the feed's delay has a median of 0.1 s and a sigma of 1.1 | 3.8% | 2.8% |
| A short pace holds up no full transaction, and counts only from the last thin one: requests over 1.25 s among the 200 busiest exporters and their banks in 6 s, with a pace of 140 ms | 7,977 | 3,613 |
| Eleven transactions may be in flight before any commit, not eight: the same count with no pace, and commits of 100 ms | 4,310 | 3,783 |
| No passes for single requests while only rows wait: a real bank's loop, for each transaction | 2.1 ms | 1.0 ms |

Pieces and the pacer were not timed apart. `limit` stays between 1.49 and 1.51 s through all of these.

## The floors

**A bank's file** needs one turnaround for notes and then 12.5 s of proofs, and the last row commits a second after it starts: 14.8 s.

**One wallet** has 16 notes, which carry 1,024 requests, or the first 0.57 s. The rest wait for the first change at 1.1 to 1.35 s. The cores are then 88% busy, so that gap comes back each second, 0.14 s shorter.
Between 1.0 and 1.5% of a minute's requests therefore take over 1.3 s, depending on the phase of the seals. So a wallet's very first rush misses a p99 of 1.3 s by up to 0.1 s. Serving new requests ahead of late ones would meet it, by making the late ones later, and we did not do that.

On a fresh seed, 977, the first rush has a p99 of 1.51 s, so the miss can be larger. It has 1.36 s from 24 equal notes, and 1.07 s from the 36 that a wallet keeps once it has been busy. Forty cores give only 1.33 s, so notes are what it lacks.

**At ten times the peak,** the cold start makes about 3,000 requests later than 1.25 s, which is 0.25% of a minute's. After it, none waits for a note.

**Eight cores** start a proof every 125 ms, and a busy exporter's requests wait for up to that long. We tried shorter gaps while few proofs run, in a small model of Poisson arrivals over the same mix of exporters, with log-normal commits of 69 ms and a sigma of 0.45.

| Gap | p99 above the proof | For small firms | Transactions a request |
| --- | --- | --- | --- |
| **Always 125 ms** | 258 ms | 234 ms | 0.667 |
| 50 ms while at most two proofs run | 256 ms | 224 ms | 0.670 |
| 50 ms while at most four run | 256 ms | 213 ms | 0.674 |
| Rising from 0 to 125 ms with their number | 256 ms | 212 ms | 0.675 |

Nearly all who wait are at exporters that need every core. A gap shorter than a commit would also show a relay which transactions waited for each other. So the gap stays, and the rest must come from the commit.

## On real processes

On a quiet 32-core machine at 875b2fa4, with fresh seeds and the `delay` prover. These runs did not alternate with release 0.4.

| Case | Target | Measured | What it is made of |
| --- | --- | --- | --- |
| `limit`, p99, one run beside the bank's file | 1.6 s | 1.51 s | Waits for change, as in the model |
| `roomy`, p99, two runs | 1.17 s | **1.33 and 1.30 s** | The model has 1.14 s with commits of 20 ms. With 22 cores in use, the commit's p99 was 185 to 201 ms, and that from start to submission 1.07 to 1.09 s |
| 4,000 grants on ten remote provers of 32 cores, one run | 17 s | 15.3 s | The floor is 14.8 s. A colleague waited 1.81 s at most |

On a machine with other heavy load, 4,000 acceptances took 14.6 s, and the colleague 1.85 s at most. The busy clerk's p99 there was 1.47 to 1.52 s on three fresh seeds.
One wallet over HTTPS with 1,800 requests a second, on one real core and 31 `delay` ones, had 2,129 requests over 1.3 s in its first 3.5 s, and none in the next 11.5 s. That would be 2% of a minute's, so it misses its target.
Neither `bench/one-machine one-wallet` nor the bank's file has been timed with proofs that burn their second on every core.

## The first half second

A trace of seed 977 showed three wastes. Its 16 notes carried 862 requests, of a possible 1,024.

- The first request had a note to itself. An idle ledger seals that transaction at once and the others 250 ms later, and its change was not cut into pieces. So the first seal brought two notes.
- The next transactions cut 8 pieces each, where 32 cores were waiting.
- Once the room was all in flight, the draws that were left counted as a backlog. That hurried the last seven notes into transactions of 43 to 61 requests.

These are the requests over 1.3 s in the model, as a mean over eight phases of the seals. One wallet has three seeds of 8 s. The ten busiest exporters at ten times the peak have two seeds of 6 s, twelve notes each, and commits and a feed of 60 ms.

| Change | One wallet | The ten busiest |
| --- | --- | --- |
| None | 2,046 | 1,602 |
| Only: a full transaction replaces the lone young one before it | 1,938 | 1,586 |
| Only: the first change is cut for every core | 2,009 | 1,581 |
| Both | 1,728 | 1,582 |
| Both, and requests that lack notes are no backlog | 1,515 | 1,568 |
| Both, and any thin young one is replaced while notes are fewer than cores | 1,728 | 1,470 |
| **All four** | 1,515, from 948 to 2,300 by phase | 1,476 |

Smaller first pieces had been tried alone, and dropped. They pay only together with the replacement. `limit` went from 1.495 to 1.489 s, `bank-file` from 66.4 to 67.5 s, and `bursts` and `beside-files` did not change.

The model seals on a fixed beat, and at its default phase three fresh minutes of one wallet only went from 1.41 to 1.47 s to 1.39 to 1.43 s. A real ledger that was idle gives the best phase.
These runs alternated on real processes, with the `delay` prover on 32 cores, without HTTPS, on a machine with other heavy load. Every answer was right.

| One wallet at 1,800 a second, from cold | Before | After |
| --- | --- | --- |
| Requests over 1.3 s in 8 s. A minute may have 1,080 | 2,408; 3,376; 2,877 | 731; 735; 1,023 |
| p99 of a minute, on three fresh seeds | 1.492; 1.449; 1.520 | 1.293; **1.361**; **1.332** |

So two of the three still miss 1.3 s, by up to 0.06 s.

**At ten times the peak the gain is 8%, and little more is possible.** Twelve notes carry 768 requests, and the busiest exporter gets about 1,850 that cannot wait for its first change. Only more notes at rest cure that.

| The ten busiest, in the model | Share of 6 s over 1.3 s |
| --- | --- |
| From 12 notes | 4.8 and 5.2% |
| From 24; 36; 48 | 1.6 and 1.9%; 0.2% and none; none |
| From 12 on 56 cores, ten minutes after 6 s at a tenth of their traffic | None, against 5.0 and 5.2% |

So the gap is that of a wallet with no past, since an ordinary day teaches it to keep enough. We did not build a wallet that cuts notes for its cores before it has ever been busy.
Every firm with a large machine would then need two turnarounds to draw its whole limit, to save a few exporters half a second once.

## What went wrong

- Pieces were first sized by the job's net amount. A file that draws and repays most of a limit in turn nets to nothing, so its room was cut into twelve and merged again for each transaction: 117 s for 3,000 rows, against 61. A piece is now four times the job's largest request at least.
- Scarce notes had been a slow start that nobody designed. With pieces, a wallet with thousands of cores outran a ledger that published no pace, and proofs went stale in 9 of 25 runs of a test. A wallet whose records queue up now follows its own commits until its backlog is gone.
- A lone full transaction cut pieces, and the idle merges after it could tell a relay that it had been full. A lone transaction now cuts none.
- On 119 machines the busiest bank waited 3 to 12 s, before any of this. It was not short of cores: 99% of its 76 grants a second went to one exporter, and a ledger takes eight such transactions under one anchor. As we read the code, drafts beyond those were parked while still thin, and retried unchanged.
  The planner now leaves such requests waiting, and they go six to a transaction. That bank needs to see three new anchors in two seconds.
- The pacer first ignored its backlog under any pace over 50 ms. On 119 machines the validators published more than that all through the cold start. Lifting that alone made banks later, since each full start began the pace's gap anew.
- We expected smaller pieces in the very first transactions to shorten a cold start. Over seven phases of the seals they helped in two and hurt in one.
