# The whole benchmark on one machine

## The problem

The peak, with 3,040 wallets on their own feeds, five validators and two relays, should run on one machine of 32 cores at a p99 of 1.25 s.

    build/pledger bench generate --workload W --seconds 30 --seed 1   # and 2, and 3
    build/pledger bench --workload W --results R --prover delay --step 10 --patience 15

The machine was 32 virtual cores of an AMD EPYC that ran nothing else, but its host had other tenants. The last column is
how long its cores waited for the host, in all, during a job of 90 s in the first row and 150 s in the others.

| Version | p99, s | p50, s | Waited for the host, s |
| --- | --- | --- | --- |
| The relay of our own (`1a563e7`) | 1.43, 1.76, **1.19** | 1.07, 1.12, 1.05 | 17, 77, 6 |
| Later, with the wallets' threads at nice 10 | 2.14, 3.06, 2.51 | 1.15, 1.27, 1.38 | 175, 187, 297 |
| HAProxy (`be87c90`), in turn with the row above | No run ended within 115 s | | 347, 272, 17 |

Every answer was right in the first two rows, and no request went unanswered. The second run of the first row was also profiled for 4 s.
The runs with HAProxy were stopped 52, 32 and 36 s after their traffic began, so only the first shows that it falls behind.

## Why the target was met only when the host was quiet

The run took about 22 cores: the wallets 10.5, the verifiers 5.4, the relays 2.8, and the rest of the validators 3.
A relay sends each seal in two thirds of the time until the next, so by arithmetic about 28 are wanted while it does.
Some thread waited for a core for a third of the time, although 30% of the cores' time was idle. With so little room,
the p99 rose with the time that the host took away. That was only a correlation, until the requests were traced below.

## What failed

We ran the wallets' threads below the validators and relays. When the priority was switched every 6 s within one run on a shared machine,
the p99 was 1.31, 1.22 and 1.47 s at nice 10, against 1.19, 1.42 and 1.60 s just before each. Whole runs there gave 1.25 and 3.17 s with it,
and 2.57 and 1.24 s without. The noise was larger than any gain, so the change was not kept.

## Cheaper wallets, and another allocator

After [the second pass on following](following-cheaply.md), we ran 20 s of seed 1 once with each allocator, preloaded into every process.

| Allocator | p99, s | Wallets' cores | A validator's memory, MB | The wallets', GB | Waited for the host, s of a job of 75 |
| --- | --- | --- | --- | --- | --- |
| The C library's | 1.24 | 10.2 | 356 | 10.3 | 8 |
| **mimalloc** (`57c1741`) | 1.21 | 9.6 | 245 | 9.9 | 1 |
| mimalloc on huge pages | 1.18 | 9.2 | 359 | 13.4 | 3 |
| jemalloc on huge pages | 1.29 | 9.5 | 331 | 10.9 | 51 |

Every answer was right. One run each cannot rank the p99s, so we chose by CPU and memory. Huge pages would save the benchmark's wallets 4% more, but a lone wallet and a relay gain little or nothing.
The relays in these runs still had [a slow copy](relay-cpu.md) under mimalloc. A build with a sanitizer keeps the sanitizer's allocator.

## Where the slowest requests waited

In the same runs, a temporary patch to the outbox wrote the time of each request's every stage. These are means over the slowest 1%, in ms.

| Run | Until a proof was begun for it | Building | Proving | Waiting for the disk | Submission to commit |
| --- | --- | --- | --- | --- | --- |
| All requests, in the second run | 36 | 2 | 1,002 | 0 | 14 |
| The C library's | 205 | 4 | 1,040 | 0 | 74 |
| mimalloc | 191 | 3 | 1,027 | 0 | 51 |
| mimalloc on huge pages | 260 | 1 | 1,004 | 0 | 17 |
| jemalloc, when the host took 51 s | 141 | 6 | 1,059 | 0 | 124 |

There are two causes. In the quickest run, 395 of the slowest 402 lost most time in their own wallet, before a proof began, and 355 were entered in the first two seconds of traffic.
That wait is probably the wallet's spacing of its proofs, since it was longest in the run that was least short of cores.
The other cause is a lack of cores. A proof here is only a timer of 1 s, so its excess is time in which the wallet's thread did not run. It rose along with the time to commit,
and when the host took 51 s the commit was the worst stage for 213 of the 402. In each run five to seven of the wallets' 32 threads were waiting for a core, on average. The disk was never the cause.

## Sharing wallets among threads

We suspected that `split` overloads some threads, since it counts following as a quarter of an average wallet's requests, and following is most of the cost.
The three threads with the busiest parties used 2 to 5% of a core, the next three 17 to 24%, and the other 26 from 26 to 30%. An even share would be 25%.
That would spare the fullest thread a sixth, and put about 95 wallets' seals ahead of the busiest parties' requests. So the shares stay.

## What is left

**The target was met in the three runs in which the host took under 10 s, and missed in the one in which it took 51.** The run still takes about 21 cores, so there is little room.
The chosen allocator has one run, of 20 s. The three seeds of 30 s at the top have not been run again.

They were run later, with fresh seeds, on the development machine when it was otherwise idle, just after `fa8de4e`. The p99 was **1.274, 1.259 and 1.487 s**, while the host took 6, 4 and 15 s. Every answer was right. The wallets still took 11 cores and the relays 2.6,
and the p99 from submission to commit was 124 to 234 ms against a median of 15 to 21. **So the target is missed on that machine**, by a little when its host is quiet.

`dca87bc` and `fa8de4e` then took turns on another machine of 32 virtual cores, with seeds 1 to 3. Between them lie the cheaper following, mimalloc, the published pace, the planner's runs and the second program. Every answer was right.

| | `dca87bc` | `fa8de4e` |
| --- | --- | --- |
| p99, s | 1.83, 1.44, 1.29 | 1.44, 1.42, 1.70 |
| Waited for the host, s | 151, 83, 36 | 27, 57, 47 |
| Maximum, s | 2.89, 1.84, 1.70 | **3.15, 2.52, 3.34** |
| Transactions | 34,600 to 37,700 | 38,600 to 39,500 |
| An exporter alone, % of a core | 0.36 to 0.39 | 0.29 to 0.34 |
| One relay alone, cores | 1.64, 1.56, 1.66 | 1.59, 1.39, 1.55 |

The p99 is within the noise, so this does not show that the main job is no slower. The newer version's maximum was worse in all three pairs, and always in the first 10 s. The likely cause is that its idle wallets
[keep fewer notes](note-choice.md#on-real-processes). It also used 5% more CPU in all, for its extra transactions.
