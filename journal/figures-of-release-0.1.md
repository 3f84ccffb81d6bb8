# The figures of release 0.1

These are the runs that were published with 9cc2a9f. They let a party run as many proofs at once as it
wanted, and a transaction carried at most five requests. [Today's figures](../docs/performance.md) limit each party's cores.

Missed targets are in bold. In every run listed, `pledger bench` found every answer right.

## On 60 machines

60 validators on virtual machines of 4 AMD EPYC cores and 16 GiB, at least 2 ms apart. Three of them
were machines of 8 cores with the validator pinned to four. Six relays and nine drivers, for 3,040
wallets and 12,000 clerks, had machines of their own. Syncing, TLS and two 2 ms verifiers are on, and the
ledger holds 50 million notes. The prover is `delay`; at 2,000 requests/s, three wallets use the real one.
Traffic passes a software tunnel that takes about half a core on each validator, in packets of up to
60,000 bytes. The hosts had other tenants, which took up to 17% of a machine's CPU time.

Figures are from `35e9d46`. Each run had its own seed and started cold.
[The benchmark's manual](../docs/developers/bench.md#on-many-machines) has the commands. Its waits leave out the clerk's
HTTPS call to the wallet.

### The quarter-end

`generate --rate 2000 --seconds 60`, played with `--no-sharing --direct-feed --history-notes 50000000`.
The busiest party sends about a tenth of the requests, and ran up to 414 proofs at once. Nothing was
proved again. A validator used about 0.6 GB of memory.

| Three runs of | Figure | Target | Measured |
| --- | --- | --- | --- |
| A calm minute | Submission to commit, p50 | | 17, 20, 24 ms |
| | p99 | 50 ms | 40, 48, **57** ms |
| | Entry to answer, p99 | 1.15 s | 1.046, 1.056, 1.060 s |
| A minute with one leader killed and the next paused | Longest time without a commit | 1 s | 0.27, 0.28, 0.26 s |
| | Entry to answer, p99 | 2 s | 1.067, 1.065, 1.054 s |
| | Maximum | 3.5 s | 2.21, 1.96, 2.02 s |

The commit's p99 follows the leader's machine, which handles 23,000 to 32,000 packets a second. In
the run that missed, it had lost 9% of its CPU time to the host. An earlier minute, at `2c2f75e` with two
relays, had **65** ms. A calm minute's longest answer is also about 2.1 s, just after the cold start, and
1.15 s at most after that.

### Load

![Wait against load](images/wait-against-load.svg)

The same commands, with `--zipf 0.8` (0.6 above 20,000). Waits are from submission to commit.

| Offered tx/s | Span | Committed | p50, ms | p99, ms | Target |
| --- | --- | --- | --- | --- | --- |
| 5,000 | 20 s | all | 23 | 39 | |
| 10,000 | 20 s | all | 33 | 73 | |
| 20,000, three runs | 60 s | all | 70, 57, 51 | 168, 148, 121 | sustained, p99 250 ms |
| 32,000 | 30 s | 28,245 | 220 | 2,445 | |
| 64,000 | 20 s | 27,906 | 276 | 3,403 | 80% of the ceiling |

At 20,000 the p99 from entry to answer was 1.21, 1.18 and 1.14 s, and the busiest party ran up to 1,988
proofs at once. The ceiling is about 28,000 tx/s. At 64,000, validators answered `busy` 1.7 million
times and used at most 1.2 GB, and nothing was proved again. Requests then wait in their wallets,
whose housekeeping grows to 16% of the transactions.

The bottleneck is the validators' CPUs. At the ceiling the median validator is 4% idle. Proofs take
1.9 cores, the tunnel 0.7, voting 0.27, replay 0.25, other validators' batches 0.2, clients' calls 0.16 and
the disk's threads 0.17.

### Against etcd

etcd 3.4.23 with 60 members on the same machines, by [bench/etcd](../bench/etcd), 15 s a run, beginning
about a minute after its start. It verifies no proofs and uses no TLS. Its p99 is that of the worst of four clients.

| | etcd | pledger | Target |
| --- | --- | --- | --- |
| Best rate, tx/s | 5,423, with 43% of 10,000 failing | 28,245 | 4 times etcd's: 5.2 |
| p99 at 2,000 tx/s | 341, 303, 262, 223 ms | 40, 48, 57 ms | a tenth of etcd's: **a sixth**, by the medians |

etcd's p99 was still falling. On another, quieter set of machines it reached 184 ms and 6,550 tx/s.

### Trouble, at 2,000 tx/s

One run each, with `--no-sharing`.

| Case | Measured | Target |
| --- | --- | --- |
| 29 validators killed at once, the leader among them; 60 s | Commit p99 39 ms | 100 ms |
| 10 turn slow, the leader among them (100 to 150 ms of delay, or 20 to 50 disk operations a second); 70 s | Commit p99 **427 ms** for 10 s, while the leader is replaced and wallets learn whom to avoid; then 28 to 37. **332 ms** over the run | 100 ms |
| Three sites of 19 to 21, 80 ms apart; a young ledger, four relays, feed through them | Answer p99 1.26 to 1.27 s when steady; **1.96 s** in the first 10 s | 1.5 s |
| One of those sites is cut off, with two of the relays | Commits never pause. Answer p99 **3.4 s** for 10 s, then 1.34. **1.67 s** over the whole 90 s | Service goes on |
| A blank validator joins; 230 s | Trusted and ready after 206 s. Commit p99 by the minute: **52**, 49.9, 48, **50.4** ms | 10 minutes, and 50 ms |

These two are on fewer machines, with a young ledger and a slightly earlier build:

| Case | Measured | Target |
| --- | --- | --- |
| `all` verify: five validators of 8 cores, three runs of 60 s | Commit p50 21 to 23 ms, p99 38, 48, 39 ms. Proofs take 4.2 cores | 100 ms |
| 1,127 feed subscribers on 23 machines, straight from 21 validators, with 1,500-byte packets; 25 s | Commit p99 34 ms. Each had every seal within 0.72 s | 50 ms, and 1 s |

That is 54 subscribers for each validator, against 51 for 3,040 on 60. **The full size is not
measured with such packets**: it needs about 60 more machines.

### Clerks' waits at a quarter-end

One run of 60 s each, with shared transactions and the feed through the relays:
`generate --refusals 0.01 --repeats 0.01 --files 2 --bank-files 2 --races 40 --wholes 10 --echoes 10`,
and `--headroom 10` or `1.2`. Figures are the p99 from entry to answer, in seconds. One party ran up to
1,944 proofs at once.

| Case | Target | Roomy | Tight |
| --- | --- | --- | --- |
| Draws and repayments, beside all the rest | 1.15 | 1.064 | 1.071 |
| Banks' single grants | 1.15 | 1.055 | 1.065 |
| Proofs a request | 1.0 | 0.84 | 0.84 |
| Refusals of requests over a limit | 1.25 | 1.062 | 1.075 |
| An exporter's 2,000 rows at once | 3.5 | 2.36 | 2.38 |
| A colleague's single draws meanwhile | 1.15 | 1.04 | 1.03 |
| A bank's 2,000 grants at once | 3.5 | 2.54 | 2.48 |
| 50 clerks race for a limit, those refused included | 3.5 | 2.65 | 2.73 |
| 50 clerks fill it to the cent | 3.5 | 2.36 | 2.34 |
| The whole balance after 500 small ones | 5 | 3.58 | 3.59 |
| Repeats of a `ref` | one effect, one answer | 1.03 | 1.04 |

With all 50 million notes unspent in the wallets (`--owned-history`), roomy limits and plain traffic:

| Span | Target | p99 | By parts | Proofs a request |
| --- | --- | --- | --- | --- |
| 60 s | 1.15 | **2.17** | **2.24**, **2.15** and 1.08 in spans of 20 s | 0.97 |
| 180 s | 1.15 | 1.066 | 1.066, 1.062 and 1.069 by the minute | 0.93 |

A transaction spends at most five notes, so a request that is larger than a party's five largest waits
for a merge first. Wallets merge in the background, and the cases thin out. The generator sets limits by
a run's need, so a longer run has larger notes.

### Disk

By the formats, a transaction takes 1,798 bytes on each validator, so 24 hours at 2,000 tx/s take 311 GB.
The aged ledger has no proofs, and takes 20 GB.

### Faults

| Check | Size | Result |
| --- | --- | --- |
| [The promise check](../docs/developers/testing.md) at 2,000 requests/s, 120 s | 21 kills, 19 pauses, 11 wiped and 11 rolled-back disks, 31/29, 30/30 and one-way splits, and power cuts of 11 validators and then of the rest | No promise broken by the 45 of its 46 checks that apply there, with audits of four validators. The other, that a minority refuses, passed with 60 processes on one machine |
| [The simulator](../docs/developers/testing.md#the-simulator) | 1,062,480 seeds at 3 to 6 validators and 1,328 at 60 | No violation |

## On one machine

A virtual machine with 32 AMD EPYC CPUs (32 MiB of L3), 125 GiB and one ext4 disk, which ran nothing
else. Its host had other tenants: † marks a run in which they took 2 to 7% of the CPU time, against
under 1% in the rest. Figures are from `35e9d46` unless another commit is named. Each run had a fresh
seed, and in each `pledger bench` found every answer right.

    scripts/test                  # builds the benchmarks too
    SPAN=15 bench/one-machine CASE...

### Clerks' waits

3,040 parties at 2,000 requests/s for 15 s from a cold start, on 5 validators and two relays, with the
`delay` prover. Figures are the p99 from entry to answer, in seconds, in each of three runs. Tight
limits are 1.2 times the need.

| Case | Target | Roomy | Tight | `CASE` |
| --- | --- | --- | --- | --- |
| Uneven traffic | 1.15 | 1.07, 1.06, 1.06 | 1.08, 1.07, 1.08 | `roomy`, `tight` |
| The same for 10 s | 1.15 | 1.06, 1.06, **1.20**† | | `roomy`, with `SPAN=10` |
| Banks' single grants | 1.15 | 1.07, 1.07, 1.06 | 1.08, 1.07, 1.08 | `roomy`, `tight` |
| Proofs a request | 1.0 | 0.86 to 0.87 | 0.89 | the same |
| Refusals of requests over a limit | 1.25 | 1.07, 1.07, 1.07 | 1.07, 1.07, 1.09† | `moments`, `moments-tight` |
| 50 clerks race for a limit, those refused included | 3.5 | 2.60, 2.63, 2.56 | 2.66, 2.58, **3.77**† | the same |
| 50 clerks fill it to the cent | 3.5 | 2.45, 2.36, 2.39 | 2.42, 2.29, 2.40† | the same |
| The whole balance after 500 small ones | 5 | 3.54, 3.48, 3.48 | 3.59, 3.56, 3.56† | the same |
| Those small ones | | 1.08, 1.08, 1.08 | 1.51, 1.44, 1.33† | the same |
| Repeats of a `ref` | one effect, one answer | 1.05, 1.06, 1.04 | 1.05, 1.03, 1.06† | the same |
| Everyone else's draws and repayments meanwhile | 1.15 | 1.07, 1.07, 1.07 | 1.08, 1.08, 1.10† | the same |
| An exporter's 2,000 rows at once | 3.5 | 2.54, 2.59, 2.60 | 2.45, 2.45, 2.78 | `files`, `files-tight` |
| A bank's 2,000 grants at once | 3.5 | **3.59**, 3.24, **3.57** | **3.51**, 3.28, **3.57** | the same |
| Everyone else's draws and repayments meanwhile | 1.15 | 1.14, 1.12, 1.13 | 1.14, **1.24, 1.19** | the same |
| Banks' single grants meanwhile | 1.15 | **1.154**, 1.11, 1.13 | 1.14, **1.27, 1.22** | the same |

The five files add 10,000 requests in 15 s, and validators, relays and wallets share the same cores.
The p99 from submission to commit then rises from between 25 and 36 ms to between 99 and 117.

### Sixty validator processes

`SPAN=60 bench/one-machine sixty-unshared` offers 2,000 requests/s, with one transaction for each. The
target is to carry them. Commits that come after the last request are not counted, so a short run that
keeps up reads a little under 2,000.

| `SPAN` | Ledger tx/s | Submission to commit: p99, s | Entry to answer: p50, s | p99, s |
| --- | --- | --- | --- | --- |
| 10 | 1,971, 1,965, **1,798**† | 0.33, 0.34, 1.15† | 1.21, 1.21, 1.30† | 1.62, 1.68, 3.52† |
| 20, at `c4b23ca` | 1,992, 1,981, 1,989 | 0.34, 0.33, 0.32 | | 1.45, 1.41, 1.41 |
| 60 | 1,988, **1,870**† | 0.65, 0.97† | 1.21, 1.32† | 2.64, 5.84† |

Each validator has half a core. The machine keeps up when it has all its CPUs, with little to spare:
a queue builds when the host takes a few percent of them. Nothing was proved again at `35e9d46`.

The `baseline` tag, [run alternately](baseline.md) for 10 s, carried 509, 511 and 553† tx/s.

### Governance under load

The traffic of "Clerks' waits", with one transaction for each request. One run each.

| Beside it | Target | Proved again | p99, s | `CASE` |
| --- | --- | --- | --- | --- |
| Nothing | | 0 | 1.11 | `unshared` |
| Admissions | none again | 0† | 1.18† | `admit` |
| A suspension | those in flight, once | 2,534 | 2.61 | `suspend` |
| A freeze, with repayments only | those in flight, once | 2,551 | 2.70 | `freeze` |
| 300 auctions, each five bids for three places | the same waits | 0 | 1.10 | `auctions` |

An act spoils what is being proved (1 s) and what starts before wallets see the next seal (up to
0.25 s): about 2,500 transactions. In every auction exactly three bids committed.

Opening a total of a hundred billion takes 4.2 to 4.3 s on four cores and 14 to 15 s on one, against a
target of 60 s (three runs of `build/notes_bench --benchmark_filter=billion`, at or just before `795a8e1`).

### One wallet

Three runs each, side by side on separate cores.

| Case | Target | Measured | Command |
| --- | --- | --- | --- |
| 1,000 draws, the real prover on 8 cores | 3 times one proof a row | 26.6 to 26.7 s† against 130.0 to 130.2†: 4.9 times | `bench/one-machine real-file real-file-unshared` |
| An exporter restores over 50 million notes, 4 cores | 60 s | 29.3 to 32.9 s | `bench/wallet/run` |
| A bank does | 180 s | 43.9 to 45.3 s | the same |
| An exporter starts with 16,000 notes | 1 s, 100 MB | 0.22 to 0.30 s, 68 to 72 MB | the same |
| A bank starts | | 0.33 to 0.41 s, 61 to 74 MB | the same |
| Following 2,000 tx/s | 5% of a core | exporter 0.5%, bank 2.2 to 2.4% | the same |
| Bytes a transaction while following | 256 | 241.6 | the same |

With detail files a transaction costs **963** bytes. A wallet fetches them while it catches up, for 18 s
after each start, and for good once a second copy of it has been at work: see [sync](../docs/developers/sync.md).

### One validator's replay

`build/replay_bench DIR --fill 50 --bulk --replay 0` (or 500), then `build/replay_bench DIR --replay 500`.
It holds the ledger and the store, not a whole validator. Figures are CPU µs a transaction at `eea4fa9`,
with the files in memory: the median and range of six runs.

| Transcripts | 50 million nullifiers | 500 million | More; the target is 10% |
| --- | --- | --- | --- |
| A pool's three queries | 4.99 (4.47 to 5.87) | 5.49 (5.07 to 5.77) | 10%: borderline, and the ranges overlap |
| Empty (`--bare`) | 3.25 (3.17 to 3.62) | 4.17 (3.95 to 4.23) | **28%** |

A lookup probes more filters in the larger set. They are already prefetched and on huge pages.

A whole validator was killed and started again five times at each size, three of them with its files
dropped from the page cache. It had four cores of a busy machine, and an archive of only the 100,000
transactions that followed the filling. [The store's journal](nullifier-store.md) has the details.

| | Target | 50 million nullifiers | 500 million |
| --- | --- | --- | --- |
| Ready after | 10 s | 0.36 to 0.52 s | 1.8 to 2.6 s |
| Peak memory | 4 GiB | 0.35 GiB | 1.85 GiB |
