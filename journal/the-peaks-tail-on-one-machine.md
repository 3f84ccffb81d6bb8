# The peak's slowest requests on one machine

`SEED=1 bench/one-machine roomy` [had a p99 of about 1.38 s](wallet-cpu.md), against a target of 1.17. We traced it, and then made one change: [each store's waypoints have a phase of their own](waypoints-phase.md).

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

## With a phase for each store

These four runs followed each other on one such machine, an EPYC of family 25. Every answer was right.

| Case and further variant | p99, s | The commit's p99, ms | Cores that the host took |
| --- | --- | --- | --- |
| `roomy` | **1.167** | 50 | 0.1 |
| `roomy`, with 12 threads for the disk, and the `delay` prover at normal priority | 10.9 | 6,182 | 11.8 |
| The same with spaced replies | 51.9 | 2,434 | 10.9 |
| `dormant`, as the second row | 9.0 | 3,778 | 7.7 |

The last three say nothing of their variants, so none of those was kept. They show that the run needs about 23 cores, and that with fewer the banks fall furthest behind: their median was 45 s in the third.

In the first, the commit's p99 was 38 to 61 ms in every second. The target allows 401 requests over 1.17 s, and 366 were, so it has little room. Of those, 235 came in the first three seconds, and 182 of these at the ten busiest exporters.
That cold start remains. The genesis cuts the benchmark's notes with no knowledge of the requests, so more notes at rest in busy wallets would not change it. We did not raise `--opening-notes`, since a wallet that has never been busy keeps only six.

No earlier release was traced, so we do not know what made the tail longer than theirs.

## Wrong guesses

We suspected the cold start alone, the pace, the first handshakes and the number of verifier threads. The clue was that the two slow moments were always nine to ten seconds apart.

## Dormant members

At 148498cc, one run of `dormant` had a p99 of 6.83 s, and its drivers used 16 cores where `roomy` uses 11. The cost is each bank's [search by hints](hints-and-whole-leaves.md), which grows with the members times the anchors that a seal names.
Here 40 banks each try 300,000 keys. When the machine is short of cores, transactions come late and so name more anchors, and the search then takes more cores still. We infer this loop from the code and the figures below, and did not count the anchors.

These are single runs on a faster machine, of family 26, which other work shared. Every answer was right.

| Run | p99, s | Cores of the threads that search |
| --- | --- | --- |
| `dormant` for 15 s at 70a8de36, without the phase, when it got the cores that it needed | 1.190 | Not measured. The drivers took 10.1 in all |
| `dormant` with the phase, on a full machine | 3.105 | 5.0 |
| `roomy` just after it | 2.267 | 0.1 |

**The search was [made cheaper later](dormant-members.md).** Even those five cores are an eighth of a core for each bank, so the loop should close only where dozens of banks share the validators' machine.

| Option | Result |
| --- | --- |
| Mask the cipher's output inside the first filter's pass | Built and dropped. For two million keys and 375 rows it took 96 and 114 ms, against 125 and 91, on a loaded machine |
| Keep a table of all parts for each anchor | Not built. It has 2.4 million entries, and by our estimate costs as much to fill as five searches |
| Search several seals together, each anchor once | Not built. It would break the loop, but only by holding seals back from a bank that is keeping up |
| Search late for members that the bank has never heard from | Not built. Any exporter may pay any bank, and a seal is applied whole |

## Ten times the parties

One run of `tenfold` had been ended at our limit of 330 s. We found no fault: it has much to prepare. On the faster machine at 70a8de36, with 20 s of traffic and other work beside it, the whole run took 182 s.

| Step | Ends at, s |
| --- | --- |
| The genesis is made, and five validators have replayed it | 28 |
| 29,700 hosted stores are prepared | 103 |
| The host has made six million key exchanges, and all are ready | 131 |

The p99 was 1.360 s, and 1.329 for hosted wallets, with every answer right. The commit's p99 was 191 ms, while the host opened 9,193 stores on the validators' disk. The drivers took 0.12 MB a wallet.
A second run, with the phase and on a full machine, was ready at 190 s. We ended it before its minute of traffic was over, so the whole case has no figure here.
