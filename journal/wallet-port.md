# One wallet for every contract

**Problem.** The wallet was the pool's: its requests, history, outbox and even its feed used the pool's
types. So the auction had an outbox of its own, which skipped the provers' limit, was not resumed after a
crash, had no history and passed by the second clerk. Repeat-or-conflict was decided in four places,
because the service held requests that awaited approval and the wallet held the rest.

## The port

The outbox *pulls*: when a proof can start, it asks the contracts in turn for a draft. The other way, in
which contracts push jobs, was what we had. It needed a queue of jobs that had been judged under terms that
might since have changed, and a second limit for each contract. With a pull, the root is taken and the
requests are checked in one function, which is the step that exactly once now rests on.

Three shapes were weighed for a request. None was measured, since none costs anything that shows.

| Shape | For | Against |
| --- | --- | --- |
| A template over each contract's types | No conversions | The service could not hold one list of requests |
| Operations and outcomes as names | Plain to read | Every stored answer and history row needs rewriting, or the wallet must know the pool's old numbers |
| One-byte codes, unique among contracts (chosen) | A version 1 row is a prefix of the new one, so it is read as it is | A contract's author picks free numbers. The catalogue halts at the start if two collide |

Answers and history may be millions of rows, so they are never migrated. Only the pending table is.

The auction's relation had no way to record that a move was *not* made, and a rejection has to be final.
Spending the move's marker would have barred the bank from that lot for good. So a simple contract's
relation has one more branch, which only uses up a request key (`notes/decline.h`). It shows an observer
that some member declined some move of that contract, and nothing else.

## Attempts are no longer saved

Version 1 saved each attempt, and its proof if the verdict was slow. After a restart it sent those again,
or proved the same notes again. A restore from a backup could rely on none of that, so the wallet already
had to be right without it. With request keys, forgetting is safe: whichever of the old and the new attempt
comes second gets `spent`. And every start already reads the detail files that show what the old one did.

The cost is one more proof for a transaction whose verdict was over a second late at the crash, and one
more round if the forgotten attempt wins a note. The gain is 150 lines, a write for each
transaction, and no saved attempts to carry across the switch of formats.

The wallet now reads its own rows from their boxes, as a restore does, where it used to remember their
effects. So a box that a restore could not read stops the wallet at once, and not years later.

## Proofs that run long

The count of cores is now the affinity mask and the cgroup's quota, and caps the setting. That does not see a
busy neighbour. A first thought was to compare a proof's CPU time with its wall time, but the simulator has no
CPU time. Wall time alone serves: if `n` proofs ran together and each took `k` times its usual time, the
machine gave `n / k` cores. Halving at each slow proof would need five rounds of stale proofs to get from 40
to 1, and this needs one. Starting slowly would avoid even that round, but would make every burst wait.

## Lines

The restructuring did not make the code shorter. Without tests, the link and the planner, the wallet and the
service's desk were 5,805 lines at 9cc2a9f. The same, with the pool's and the auction's parts of the wallet, are
now 6,624. That includes what was added meanwhile: the readers of version 1, rejections on the ledger,
`SimpleContract`, references' other spellings, and the time of a fresh seal.

## What it cost

The commits just before and after the port were timed alternately on one quiet machine of 32 cores, with 2,000
requests a second for 10 s. Both still had the old planner, so each party got 1,024 cores.

| | Before (c257b92) | After (81dddf7) |
| --- | --- | --- |
| Entry to answer, p99, s | 1.073, 1.059, 1.066 | 1.246, 1.204, 1.231 |
| Submission to commit, p99, ms | 33, 29, 30 | 31, 29, 31 |
| Proofs a request | 0.87 | 0.93 |
| CPU seconds of the whole run | 259, 248, 265 | 268, 262, 274 |

So that commit was slower for clerks, though not at the ledger. We did not trace why, since the planner was
replaced next. With the new one, 64 cores a party gave 1.085 s. An earlier set of runs, while the host held back
a fifth of the CPU time, gave 1.07, 1.89 and 2.00 s against 1.27, 5.65 and 2.89. Under an offered 30,000
transactions a second, neither commit finished a run within our limit of 50 s, so overload was not compared.

## What was removed

**The Bloom filters** in front of the store told the loop that a reference was new, without a read that
might wait behind a write. `wallet_bench references` looks up new references in a store of a million
answers, while 200 answers a second are written. Times are in ms, for three runs of each build in turn, on
a 32-core machine with a load of 65 to 120:

| | With the filters (6ebffaa) | Without |
| --- | --- | --- |
| One reference, median | 0.012, 0.006, 0.006 | 0.11, 0.10, 0.08 |
| One reference, p99 | 0.024, 0.017, 0.019 | 0.22, 0.84, 0.20 |
| One reference, worst | 0.06, 0.05, 0.06 | 42, 33, 57 |
| 500 rows of a file, median | 0.23, 0.23, 0.21 | 7.5, 7.9, 20 |
| 500 rows of a file, worst | 0.3, 0.5, 0.3 | 32, 34, 67 |

So they were over ten times faster at a step that is under a thousandth of the wait at the p99. A proof starts
every 125 ms on 8 cores, which is longer than the worst stall. They went, with about 200 lines. A new reference
costs a second lookup, for its other spellings, which this does not count.

**The benchmark's shortcuts.** The feed had a mode that made filler seals and skipped the check of their
links, and the follower compared only the roots of such seals. Both are now in `src/bench`, behind
`SealSource`. The product's chain checks every seal. The benchmark's feed runs a real one for the genesis,
replays the filler, checks it against the last filler seal's signed root, and runs a real one from there.

**The pace of files** (32 to 512 transactions awaiting a verdict) went with no replacement. A paced wallet has
about one transaction in flight for each core.
