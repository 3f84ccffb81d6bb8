# The peak's slowest requests on one machine

`SEED=1 bench/one-machine roomy` [has a p99 of about 1.38 s](wallet-cpu.md), against a target of 1.17. We traced it and **changed nothing, so the target is still missed.**

## Three causes

1. **Every wallet saves its waypoint at the same seal.** At this load that is every 9.3 s, and 3,040 stores then commit and sync at once, on the validators' disk and cores.
   With `--step 1`, the commit's p99 is 160 to 430 ms in those seconds, and mostly 30 to 80 in others, when the host is quiet. In those runs they hold 62 to 94% of the slowest hundredth. Wallets on their own machines share no disk or cores.
2. **The cold start.** Requests of the first two seconds have a p99 of 1.32 to 1.40 s, probably since busy exporters use up their notes before their first change is sealed.
   With 30 exporters on a loaded machine, the first second had 1.30 s with eight opening notes and 1.15 with sixteen.
3. **Time that the host takes.** Only about seven cores are idle. When the host takes two, every second is slower.

The published pace was zero in every sample of the quiet runs. No call was answered `busy`, hardly any connection was made during the traffic, and the threads that sample proofs took at most half a core.

## What we tried

Each row is one run of 9605634f with temporary switches, on a virtual machine of 32 cores that ran nothing else. Every answer was right. The host's share varied so much that the rows cannot be ranked.

| Variant | p99, s | The commit's p99, ms | Its worst second at each of the two waypoints | Waited for the host, s |
| --- | --- | --- | --- | --- |
| None | 1.417 | 244 | 386, 318 | 48 |
| None | 1.634 | 347 | 497, 331 | 107 |
| None | 1.510 | 302 | 449, 433 | 60 |
| All files in memory | 1.256 | 130 | 200, 139 | 64 |
| Drivers and relays touch memory and grow their tables of descriptors beforehand | 1.298 | 192 | 257, 281 | 1 |
| Drivers at nice 8 | 1.363 | 276 | 430, 324 | 4 |
| No pace for the verifiers' use, and sixteen opening notes | 1.362 | 257 | 365, 333 | 8 |
| Relays' replies at least 130 µs apart, and fewer pings | 1.351 | 259 | 394, 359 | 1 |
| 32 lanes in each of the three drivers, not 11 | 1.262 | 163 | 240, 270 | 2 |
| The same again | 1.478 | 299 | 506, 351 | 20 |
| The same with 12 threads for the disk in each, not 64 | 1.255 | 146 | 184, 155 | 15 |
| Each wallet's waypoints have a phase of their own | 1.282 | 192 | **86, 106** | 33 |
| The same with 32 lanes | 1.390 | 220 | **116, 95** | 35 |

The last two rows confirm the first cause. The former had one slow second at its very end, which we did not trace. The latter had a slow start, and a p99 of 1.199 s after its first five seconds.

## Why nothing changed

The shared schedule and the prompt sync [hide from a relay](finding-notes.md) what a wallet had found before a crash. A random phase may hide as much, but that needs an argument and the tests of privacy, and it would serve only wallets that share a machine.

Two variants deserve repeated runs. Fewer threads for the disk softened the waypoints. Release 0.3 played in one driver with 64, and three drivers now have 192.
With spaced replies and fewer pings, the seconds between waypoints had a p99 of 1.14 to 1.16 s, the best of any run.

No earlier release was traced, so we do not know what made the tail longer than theirs.

## Wrong guesses

We suspected the cold start alone, the pace, the first handshakes and the number of verifier threads. The clue was that the two slow moments were always nine to ten seconds apart.

## With more members

At 148498cc, one run of `dormant` on a quiet machine had a p99 of 6.83 s and a median of 2.15, with every answer right. Transactions took 1.4 s at the median from their start to their submission, and the drivers used 16 cores where `roomy` uses 11.
One run of `tenfold` was ended at our limit of 330 s, having used 4,800 CPU seconds, and gave no figure. Neither has been traced.
