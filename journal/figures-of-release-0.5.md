# The runs behind the one-machine figures of 0.5

Each commit below had a fresh virtual machine of 32 cores, and fd8d55f7 had three. Those that we asked were EPYCs of family 25. Every run of `pledger bench` that ended found every answer right.
A figure is the p99 wait in seconds, unless it says otherwise. "Lost" is the CPU seconds for which the machine waited for its host, set-up included. Cases are those of `bench/one-machine`.

## In turn with 0.4

The `delay` provers of 3e96f673 and cba9d11b run at low priority, as do those of a4ab5e89. From 065d3f54 on they have normal priority.

| Seeds 4511 to 4513 | 3e96f673 | cba9d11b |
| --- | --- | --- |
| `roomy` | 1.215, 1.332, 1.418 | 1.159, 1.163, 1.163 |
| Lost | 1, 14, 70 | 1, 3, 2 |
| CPU seconds, with the set-up | 1,194, 1,265, 1,331 | 704, 717, 695 |
| Five validators' cores, over 15 s of traffic | 9.09, 8.88, 8.58 | 8.87, 8.84, 8.84 |
| Of those, verifying | 5.80, 5.68, 5.70 | 5.64, 5.58, 5.65 |
| The thread that now samples proofs | 0.02, 0.04, 0.04 | 0.27, 0.28, 0.28 |
| `bench/relays`, `old-calls` and `calls`, µs | 230, 259, 247 | 245, 249, 234 |
| `bench/validator/carry --rate 20000 --seconds 18`, µs | Void, since it needs its own `carry_bench` | 45.6, 46.3, 44.7 |

Only the first pair lost equally little, so the gain in the wait is nearer 56 ms than the others suggest.

In the next table `limit` ran beside the two other cases of its seed, on both sides.

| Case and seed | 3e96f673 | a4fbf57b |
| --- | --- | --- |
| `limit`, 4541 to 4543 | 2.401, 2.304, 2.042 | 1.594, 1.565, 1.555 |
| Lost | 115, 95, 79 | 213, 65, 114 |
| `race`; `bursts`, 4541 | 1.326; 1.679 | **1.339**; 1.565 |
| `paybacks`; `beside-floods`, 4542 | 1.922; 14.909 | **Did not end in 115 s**; 8.995 |
| `busiest`; `beside-files`, 4543 | 1.443; 11.492 | 1.250; 9.426 |
| `carry`, alone after each, µs | 52.8, 58.7, 59.0 | 54.7, 48.5, 45.9 |
| Of those, the log's thread | 6.1, 6.8, 7.0 | **10.4, 9.3, 8.8** |

The log's thread [took 5 to 6 µs at e0524592](a-follower-at-ten-times.md). We did not trace its rise.

`paybacks` also did not end at fd8d55f7, in 240 and 113 s, with one of the wallets' threads fully busy. [That was a backlog of acceptances](one-judge.md), and its fix came after these runs.

## This release alone

| Commit | Case and seed | Result | Lost |
| --- | --- | --- | --- |
| a4ab5e89 | `roomy`, 4501 | 1.371 | 49 |
| | `dormant`, 4501, before the quicker search of hints | 10.854, with 19 to 21 cores searching | 117 |
| | `tenfold`, 4501, before 065d3f54 | 2.780, and 4.394 for hosted wallets | 136 |
| 09c867a7, which landed as deb08774 | `dormant`, 4521 | 1.175, with 0.8 of a core searching | 7 |
| | `tenfold`, 4521 | 1.224, and 1.264 for hosted wallets. All were ready in 119 s, at 0.15 MB each | 22 |
| | `one-wallet`, 4521 | Did not end in 150 s | 0 |
| | `bench/service/bank_file.py 4000 10 32 delay` | Grants took 15.17 s and acceptances 14.45. The colleague waited at most 1.90 and 1.66 | 0 |
| | `notes_bench`, 30,000 keys and 2,900 rows | 0.89 ms by hint, and 191 by tag. There are four seals a second | 0 |
| | `many_members`, 30,200 and a million | An admission's seal has 13,746 bytes, and takes an exporter 1.7 and 27 ms | 0 |
| b70a8e10 | `one-wallet`, 4531 | Did not end in 120 s. The case gave the wallet 8 cores, and a4fbf57b gives it 32 | 0 |
| | `bench/relays`, `crowd` | Back in 52.6 s, and 1.092 for others | 0 |
| [A queue for handshakes](relays-for-a-crowd.md), on the same machine | `crowd` | 56.6, 46.6 and 48.7 s, and 1.716, 1.479 and 1.673 for others | 0 |
| fd8d55f7 | `limit`; `beside-floods`, 4542, beside `paybacks` | 1.551; 9.093 | 21 |
| | `roomy`; `dormant`, 4551 | 1.174; 1.915 | 7; 107 |
| | `roomy`; `dormant`, 4552 | 1.236; 1.218 | 37; 26 |
| | `one-wallet`, 4553 | 1.372, and at most 1.732 | 6 |
| | `light`, 4561, beside `paybacks` | 17.454, with 1,134 proofs made again. We take the two for more than the machine could carry | 138 |
| | `light`; `light-full`, 4571 | 1.153, and 1.143 for its light wallets; 1.138. Fresh draws had 1.342; 1.024. A light wallet took 0.166 Mbit/s, and at most 0.174 | 40; 8 |
| | `host`; `host-alone`, 4571 | 1.140; 1.142. The host started in 2.8 s, and used 2.22 cores and 2,034 MB | 1; 31 |
| | `bench/wallet/each-transaction`, 4571 | 2.433 ms | 2 |

What the machine lost moves `roomy` and `dormant` by more than 3%, so these runs do not settle that target.

## Not run

- The other 20 cases that 0.4 has were not run in turn with it, and six of those above ran only once.
- [Replay](thinned-filters.md), [waking light wallets](light-wallets.md), a follower that codes history, and [a large loan book](large-loan-books.md) keep their figures from earlier in this release.
- Release 0.3 was not run, so the target of half its CPU time has no figure.

## As the manual published them

A wait is the p99 in seconds, and missed targets are in bold. [Today's figures](../docs/performance.md) replace these.

### Ten times the consortium

These are three runs of `bench/many-machines` with the case `tenfold`, at fd8d55f7, each with a new workload and new machines. From a cold start, 200 banks and 30,000 exporters sent 20,000 requests a second, on a ledger with 50 million notes of filler.
Of the exporters 20,000 were hosted, 9,700 light and 300 full. Prover cores followed each party's traffic, and were at least 8.

The 60 validators, twelve relays for calls and sixteen for the feed each had a virtual machine of 4 cores, at least 2 ms apart. Six hosts and 44 drivers had 8 cores each, and the banks on a driver shared a relay there.
Traffic passed a software tunnel, which took 0.6 of each validator's cores.

| | Target | First run | Second | Third |
| --- | --- | --- | --- | --- |
| The first minute's wait | 1.25 | **1.496** | 1.248 | 1.237 |
| Small firms alone | 1.25 | **1.419** | 1.219 | 1.213 |
| The second minute's, in which the leader and a quarter of the relays are killed | 1.5 | 1.474 | 1.251 | 1.243 |
| Its longest | 5 | **5.6** | 3.3 | 3.6 |
| Transactions a second | | 10,119 | 10,731 | 10,734 |
| A light wallet's line, Mbit/s | 1.05 | 0.77 | 0.81 | 0.81 |
| Cores that the mean validator lost to other tenants | | 0.63 | 0.25 | 0.28 |

So the target holds narrowly, and [not on busy machines](ten-times-on-many-machines.md#the-three-runs-on-one-commit).

### On one machine

These ran on virtual machines of 32 cores, at the commits above. Release 0.4 ran in turn with the first three runs of its rows. Its `delay` provers have low priority, and those of 0.5 have normal priority from 065d3f54 on.
The slowest runs of the first and third rows lost the most CPU time to other tenants.

| Case | Target; floor | 0.5 | 0.4 |
| --- | --- | --- | --- |
| 3,040 full wallets at 2,000 requests a second | 1.17 | 1.159, 1.163, 1.163, **1.174, 1.236, 1.371** | 1.215, 1.332, 1.418 |
| That run's CPU seconds, with its set-up | | 704, 717, 695 | 1,194, 1,265, 1,331 |
| The same load among 300,000 members | 3% more | 1.175, 1.218, **1.915** | |
| The same load from 30,200 parties, mostly hosted | | 1.224 | |
| Most parties near their limit | 1.6 | 1.594, 1.565, 1.555, 1.551 | 2.401, 2.304, 2.042 |
| One wallet at 1,800 a second, with HTTPS and proofs that burn CPU | 1.3 | **1.372** | |
| Seconds for a file of 4,000 grants on 320 remote cores | 17; 14.8 | 15.2 | |
| A colleague's longest wait meanwhile | 2.5 | 1.90 | |
| 10,000 hosted wallets at 1,000 a second | Within 50 ms of lone ones' 1.142 | 1.140, on 2.2 cores and 2 GB | |
| Light wallets | Within 3% of full ones' 1.138 | 1.143 | |
| Their draws 1 s after a grant | 1.6 | 1.342 | |
| Their Mbit/s at 1,500 transactions a second | 0.2 | 0.17 among five validators. Among 60 it would be **0.22** | |
| Their first answer after 2 and 8 million rows, on 10 Mbit/s | 150 s after 17 million | 16 and 59 s, which extrapolates to 123 | |
| A follower's µs for each transaction | 30; 12 | **54.7, 48.5, 45.9** | 52.8, 58.7, 59.0 |
| A relay's, which include a call that 0.4 lacks | 100; 45 | **245, 249, 234** | 230, 259, 247 |
| Seconds until 30,000 wallets have reconnected | 30 | **52.6**, while others wait 1.092 | |
| An exporter's ms for each | 1; 0.35 | **2.43** | |
| A bank's cores for searching the feed at ten times | 0.1 | 0.004, from one seal's time | |
| Transactions replayed a second over a billion nullifiers, in 5 GiB | 25,000 | 64,484, 56,143, 57,563 | 6,422, 5,356, 5,499 |
| Bytes in an admission's seal, among a million members | Its change; 9,696 | 13,746 | |

The journal has the causes of the misses, for [the peak](the-peaks-tail-on-one-machine.md), [one wallet](pieces-for-a-rush.md), [exporters](wallet-cpu.md), [followers](a-follower-at-ten-times.md), [relays](relays-for-a-crowd.md) and [light wallets](light-wallets.md).
[Operations](../docs/operators/operations.md) sizes each part.

Release 0.6 is slower in two of these cases, on one machine with the `delay` prover. Light wallets' p99 was 1.46 to 1.49 against 1.13 to 1.17, and that of one wallet at 1,800 a second 1.54 to 1.79 against 1.25 to 1.29.
[The journal](cost-of-the-fixes-in-0.6.md) has those three runs of each release.

### Faults

| Check | Size | Result |
| --- | --- | --- |
| [The simulator](../docs/developers/testing.md#the-simulator) with a lying validator | 40,000 fresh seeds | No violation |
| The same with light wallets | 20,000 fresh seeds | No violation |
| [The promise check](../tests/promises/README.md) with full, light and hosted wallets | The last 20 runs | No loss or wrong outcome. **In two, on an overloaded machine, [a burst ended late](promise-check-for-0.5.md#hundreds-of-requests-after-a-lock)** |
