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
