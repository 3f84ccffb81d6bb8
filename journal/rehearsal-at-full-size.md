# A rehearsal of the hour's run, at full size

## The question for many machines

Since [the run of release 0.6](where-the-time-goes.md), commits take two crossings, bodies go by couriers, the lead places itself, and the ledger has format 4. All of that has run on real processes with 15 validators at most, and with 60 only in the simulator.
One machine cannot hold 60 validators with 30,200 wallets and 50 million notes. With 15 it is nearly out of cores, and a tenth of the parties send all the traffic, so its tail may have other causes than the target's.

**Does this release work at full size at all, and what is its bottleneck there?** The answer decides what is still changed before the hour's run, which can be afforded only once.
The smallest cluster that answers it is the target's own, since the number of validators in a region decides couriers and co-signers. The run is the case `world`, of six minutes.

## The first run

This is one run of 99b7d66f, with seed 8101, on the same 110 machines as the run of 0.6. They were held for 172 core-hours. The peak went round the regions twice, for 72 s in each. In the second round Frankfurt was cut off from 445 to 555 s.
Every step worked at the first try, and **all 1,438,705 answers were right**. The first leader was in Dubai, and the lead moved to Frankfurt by itself after 7 s.

**Every target was missed, and in three regions the cause was the benchmark's own machines.** These figures are from the first six minutes, in ms.

| | Frankfurt | Singapore | Hong Kong | Dubai | Virginia |
| --- | --- | --- | --- | --- | --- |
| The floor | 1095 | 1168 | 1196 | 1120 | 1095 |
| The target | 1260 | 1340 | 1380 | 1350 | 1260 |
| Median and p99 | 1149, 1292 | 1266, 2346 | 1257, 1402 | 1340, 10633 | 1305, 10437 |
| The same for 0.6 | 1168, 1534 | 1406, 2256 | 1399, 2036 | 1386, 21904 | 1309, 3639 |
| *At the region's own peak, as median / 90% / 99%* | | | | | |
| Entry, which only shows how late the wallet's thread is | 0 / 6 / 30 | 0 / 41 / 212 | 0 / 10 / 34 | 7 / 265 / 684 | 12 / 230 / 582 |
| Waiting for a core and for notes | 1 / 97 / 125 | 11 / 108 / 191 | 3 / 98 / 125 | 33 / 146 / 3887 | 32 / 144 / 2379 |
| Waiting for its turn | 0 / 8 / 37 | 0 / 114 / 406 | 0 / 14 / 45 | 18 / 653 / 3422 | 31 / 642 / 5551 |
| To the origin and back | 11 / 27 / 64 | 12 / 137 / 488 | 10 / 30 / 65 | 25 / 842 / 2977 | 75 / 774 / 2357 |
| At the origin | 118 / 130 / 148 | 205 / 228 / 278 | 223 / 235 / 257 | 210 / 231 / 2375 | 125 / 141 / 2060 |
| Origins abroad | 0.0% | 2.1% | 0.0% | 12% | 12% |
| Exporters' machines, of four cores | 7 | 5 | 5 | 3 | 3 |
| Idle cores on the busiest of those that we looked at | 1.4 | 0.2 | 1.4 | 0.4 | 0.2 |

Validators sent 179 Mbit/s between regions, which is 16 kB for each transaction against a target of 25. In 0.6 it was 295. Their disks grew by 1.9 GB in six minutes, and their median memory from 2.25 GB at 144 s to 2.43 at 720 s.

### What it showed

1. **The benchmark gave Dubai and Virginia too few machines.** We had spread the exporters' machines by each region's share of the members. But every region's peak is as high, so each has about 2,000 exporters that are busy enough for a wallet of their own. Over 600 firms then shared four cores. Before its peak such a machine already spent 1.3 to 1.7 cores on their feeds. In Singapore, one machine lost 1.9 of its cores to another tenant.
   Each region now gets four machines of eight cores. That changes no party's cores for proofs, which the `delay` prover counts by itself. The run of 0.6 had the smaller machines too.
2. **A wallet that is short of CPU makes things worse.** It took its own lateness for a bad path, and moved to origins abroad. Over the whole run 10,939 proofs were made again, and one party's backlog reached 90 s.
3. **Where the machines kept up, the misses were 32 and 22 ms.** A request that waits 125 ms for a core, spends 23 ms more than the round trip at its origin, and 11 on its way there, has used up Frankfurt's target.
4. **The loss of Frankfurt cost the others little at first.** Their longest wait at the cut was 3.5 s. Their p99 was then 1.40 to 1.49 s, until the lead moved a second time at 528 s, which raised it to 1.9 s with a longest wait of 4.5. Frankfurt's return raised it to between 1.65 and 2.2 s for 24 s, where the target is that it slows nobody.
5. **A bank drained its backlog slowly.** Frankfurt's small firms had their answers within about 30 s of its return, but some banks' grants took 120 s more.

## The question for a second run

The first run could not show the product's own p99 in three regions, and it lost Frankfurt for under two minutes. Since then wallets stay at home when they are slow, and a returning region catches up differently.
**With enough machines for the wallets, what is each region's p99? And does the ledger come through ten minutes without Frankfurt, with two of its peaks queued up there?** Only the full size has that backlog. The run is the case `world-lost`, on 109 machines with 536 cores.

## The second run

This is one run of 2d20c431, with seed 8202. The machines were held for 286 core-hours. Frankfurt was cut off from 374 to 975 s. **All 2,589,034 answers were right, and every target for the p99 was missed, by 39 to 125 ms.** These figures are from the first six minutes, in ms.

| | Frankfurt | Singapore | Hong Kong | Dubai | Virginia |
| --- | --- | --- | --- | --- | --- |
| The target | 1260 | 1340 | 1380 | 1350 | 1260 |
| Median and p99 | 1162, 1362 | 1245, 1395 | 1261, 1419 | 1243, 1413 | 1176, 1385 |
| Small firms' p99 | 1372 | 1346 | 1371 | 1378 | 1324 |
| Acceptances' p99; the target is 1800 | 1775 | 1916 | 1909 | 1822 | 4384 |
| *As median / 90% / 99%* | | | | | |
| Entry | 0 / 4 / 35 | 0 / 1 / 7 | 0 / 2 / 15 | 0 / 1 / 11 | 0 / 3 / 37 |
| Waiting for a core and for notes | 0 / 93 / 124 | 0 / 95 / 123 | 0 / 93 / 123 | 1 / 99 / 123 | 3 / 100 / 125 |
| Waiting for its turn | 0 / 6 / 50 | 0 / 1 / 9 | 0 / 3 / 22 | 0 / 1 / 20 | 0 / 6 / 55 |
| To the origin and back | 12 / 39 / 119 | 13 / 39 / 98 | 12 / 36 / 85 | 9 / 22 / 67 | 8 / 30 / 115 |
| At the origin | 128 / 145 / 180 | 207 / 233 / 278 | 227 / 247 / 290 | 209 / 234 / 296 | 137 / 162 / 206 |
| Origins abroad | 0.0% | 0.1% | 0.0% | 0.0% | 0.0% |

The long tails are gone. We changed both the machines and the wallets' routes, so this run cannot say what each gained.
Frankfurt was 70 ms worse than in the first run. Its median at the origin was 10 ms longer, and its way's p99 nearly twice as long. Other tenants took more this time, with 0.29 cores of the median validator against 0.22, and 0.56 of the median exporters' machine. We suspect that, and have not shown it. We have not traced Virginia's slow acceptances, which came during its own peak.

| The loss of Frankfurt | Target | Found |
| --- | --- | --- |
| The longest wait elsewhere, at the cut and until the return | 5 s | 4.5 s. Dubai led after about a second, and kept the lead |
| The p99 elsewhere, from 30 s after the cut | 1.5 s | 1.37 in Dubai, 1.46 in Virginia, 1.48 in Hong Kong and **1.61** in Singapore |
| Frankfurt's validators catch up | 300 s | One that we looked at was ready after 143 s, and Frankfurt led again after 153 |
| Its exporters have their answers | 300 s | 166 s |
| Its banks have theirs | 300 s | **413 s.** 35 banks shared each machine of four cores, and each read ten minutes of the feed |
| Its return slows nobody | | **Missed.** For 24 s the others' p99 was 3.0 to 7.7 s, and their longest wait 12.3 s. In Dubai nine tenths of the slowest were on their way to an origin, and three quarters had one abroad |

Over the whole run 106,971 proofs were made again, and validators sent 31 kB between regions for each transaction, which includes Frankfurt's catching up. In the first six minutes it was 17 kB. While they caught up, Frankfurt's wallets often logged that no certificate covered what a validator had signed, and read it again. A validator that was still behind once asked for another leader, and changed none.

### For the run of an hour

- **A validator's disk grew by 1.4 to 1.9 GB in six minutes,** from 4.4 GB. These machines have 18 GB free at the start, which is barely enough, so the hour needs a lower bound on whole history or more room.
- **Memory had not levelled off everywhere.** The median validator stayed at 2.27 GB until Frankfurt returned, and then at 2.73. The median exporters' machine rose throughout, from 2.4 to 3.4 GB.
- The drivers need up to three minutes after the last request. An hour's results are about 13 MB for each exporters' machine.
