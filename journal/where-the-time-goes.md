# Where the time goes, across five regions

At full size the median request is within 1.07 to 1.24 times its floor. **Every region misses its p99 target, and Dubai's p99 is 22 s.** No machine was busy: they mostly waited, for other regions and for their own earlier transactions. So the next speed work must change how the parts coordinate.
That run was of release 0.6. [Two later runs at full size](rehearsal-at-full-size.md) have the same table for 0.7, whose p99s are 1.36 to 1.42 s and still miss their targets.

## The question for many machines

One machine of 32 cores holds 15 validators and 3,000 parties in five regions. There, with the leader in Frankfurt, the p99 was 19 s against a target of 1.26 to 1.38, and all of the slowest hundredth had waited for their turn behind their own party's transactions.
But that machine was itself slow. Its validators took 10 of its cores, a co-signer in the same region took up to 200 ms, and a log's sync took 5 ms on a disk that all shared.

**Which of those waits remain when each of 60 validators has its own four cores and disk, with 30,200 parties and 50 million notes? And what do 60 send between regions?**
Sixty validators with 30,200 wallets do not fit on one machine, and a region's share of the validators decides whether a co-signer is near. So the smallest cluster that answers it is the target's own: 60 validators, and just enough relays and drivers for the parties. That is 107 machines with 448 cores, for one run of six minutes.

## The run

This is the full size, for six minutes and not the target's hour. It is **one run**, of the case `world` of `bench/many-machines` with seed 7001.

- The validators, relays and wallets were release 0.6's (43f3483d), built by `bench/release-0.6`. Main was changing by the minute, and on one machine f4142d98 had [the same waits](#on-one-machine). So this run is also the old one that later runs must stand beside.
- 200 banks and 30,000 exporters sent 720,129 requests in 360 s, of which 1% were payments that a bank accepts. Of the exporters 20,000 were hosted, 9,700 light and 300 full. The ledger had 50 million notes of filler.
- Each region in turn sent nine tenths of the requests for 72 s. The busiest party of the region at its peak sent about 200 a second.
- There were 110 virtual machines with 460 cores, on AMD EPYC: 60 validators, 14 relays, 5 hosts, 23 for the other exporters and 8 for the banks. Each had 4 cores, and a host 8. They were held for 157 core-hours.
- The leader was put in Frankfurt, and stayed there. Round trips from the relays were within 4 ms of `bench/regions.json`, and 1 to 4 ms inside a region.
- The prover was `delay`, and at most 21 proofs ran at once for one party. The ledger carried 1,459 transactions a second. **Every answer was right.**

The network was kinder than a real one: tunnels with packets of 60,000 bytes, no loss, and BBR. Other tenants took 7% of the validators' time. Clocks agreed only within tens of milliseconds, which blurs the line between `seal` and `certificate`.

## The table

Times are in ms, as median / 90% / 99% / last. [The manual](../docs/developers/bench.md#the-report) defines the phases.

| | Frankfurt | Singapore | Hong Kong | Dubai | Virginia |
| --- | --- | --- | --- | --- | --- |
| **The limit** | **1095** | **1168** | **1196** | **1120** | **1095** |
| **Entry to answer** | **1168 / 1289 / 1534 / 3069** | **1406 / 1622 / 2256 / 3436** | **1399 / 1559 / 2036 / 3217** | **1386 / 3693 / 21904 / 25063** | **1309 / 1702 / 3639 / 4332** |
| Median and p99 over the limit | 1.07, 1.4 | 1.20, 1.9 | 1.17, 1.7 | 1.24, 19.6 | 1.20, 3.3 |
| The target's p99; requests over it | 1260; 14% | 1340; 78% | 1380; 58% | 1350; 61% | 1260; 74% |
| Small firms' median and p99 | 1154, 1567 | 1379, 1831 | 1365, 1777 | 1338, 1883 | 1271, 1823 |
| Certified acceptances' median and p99; the target is 1800 | 1859, 2582 | 1915, 2652 | 1922, 2637 | 1921, 2926 | 1893, 2871 |
| *The phases* | | | | | |
| Entry | 0 / 3 / 24 / 163 | 0 / 20 / 65 / 403 | 0 / 8 / 41 / 136 | 0 / 11 / 39 / 115 | 0 / 17 / 56 / 200 |
| Waiting for a core and for notes | 1 / 97 / 129 / 1443 | 8 / 103 / 162 / 1995 | 2 / 100 / 137 / 1799 | 12 / 107 / 230 / 23812 | 13 / 106 / 167 / 2629 |
| Proof | 1000 | 1000 | 1000 | 1000 | 1000 |
| Waiting for its turn to be sent | 0 / 8 / 40 / 477 | 4 / 137 / 840 / 1631 | 1 / 59 / 529 / 1544 | 5 / 2304 / 20533 / 21803 | 6 / 276 / 2337 / 2925 |
| To the origin and back | 11 / 50 / 244 / 546 | 172 / 238 / 308 / 742 | 199 / 226 / 291 / 496 | 133 / 182 / 306 / 694 | 102 / 146 / 242 / 737 |
| At the origin, wherever that is | 130 / 156 / 321 / 598 | 229 / 333 / 392 / 630 | 245 / 337 / 399 / 611 | 149 / 330 / 402 / 587 | 143 / 232 / 301 / 715 |
| – co-signing, at this region's validators | 6 / 11 / 29 / 150 | 5 / 10 / 23 / 125 | 5 / 8 / 17 / 50 | 106 / 131 / 202 / 400 | 5 / 9 / 18 / 100 |
| – ordering and replay, likewise | 129 / 148 / 180 / 300 | 291 / 340 / 398 / 750 | 326 / 348 / 461 / 750 | 250 / 292 / 328 / 400 | 219 / 244 / 283 / 400 |
| – of that, the leader's commit | 114 / 132 / 149 / 200 | | | | |
| Receipt to answer | 0 / 1 / 11 / 1009 | 0 / 10 / 31 / 573 | 0 / 4 / 19 / 602 | 0 / 7 / 23 / 628 | 0 / 12 / 37 / 808 |
| Seal: from the receipt to its closing | -9 / 153 / 189 / 204 | -138 / 50 / 102 / 124 | -126 / 46 / 91 / 111 | -99 / 74 / 123 / 142 | -66 / 89 / 132 / 161 |
| Certificate: from then until the wallet has read it | 360 / 474 / 848 / 2626 | 478 / 583 / 928 / 2815 | 472 / 569 / 979 / 3144 | 458 / 536 / 939 / 2524 | 435 / 523 / 985 / 3618 |
| – of that, gathering signatures | 116 / 139 / 160 / 250 | 115 / 139 / 166 / 300 | 115 / 139 / 186 / 300 | 115 / 138 / 159 / 500 | 115 / 137 / 153 / 225 |
| *Up to the 90%: the mean wait* | 1176 | 1408 | 1401 | 1421 | 1324 |
| Computing the proof | 85% | 71% | 71% | 70% | 76% |
| On the way, or waiting for a majority | 12% | 25% | 26% | 23% | 19% |
| Waiting in its own wallet | 3% | 4% | 3% | 7% | 5% |
| *The slowest 1%* | | | | | |
| Where they lost most | Core 41%, way 28%, origin 24% | Turn 88%, core 12% | Turn 78%, core 22% | Turn 98% | Turn 100% |
| The commonest party's share of them | 2% | 86% | 70% | 100% | 100% |
| The p99 without the three busiest parties | 1543 | 1816 | 1773 | 1846 | 1783 |
| Requests whose origin was abroad | 7% | 73% | 79% | 91% | 64% |

The rows with a dash are from the validators' histograms. They count batches or seals and not requests, are estimated within a bucket, and end with a bucket's end.

**How the limit is counted.** A request needs its proof, which takes a second, and then one round trip from its region to the nearest 31 of the 60 validators, since no commit is safe on fewer. Nothing else comes near that: two verifications take 2 ms each, and a log's sync 2 ms.
The whole job could not end before its last request at 360 s and Virginia's floor, so its limit is 361.1 s. It took 361.6 s. Half of the 36 drivers had their last answer by 361.2 s and 90% by 361.5 s, so the job as a whole has no tail. Only single requests do.

### What the machines did

These are means over the 360 s and over a kind's machines, as shares of all their cores' time, from the kernel's counters.

| | Programs | Kernel | Interrupts | Taken by other tenants | Waiting for the disk | Idle | Tunnels | Disk busy | Mbit/s in, out |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Validators | 17% | 16% | 4% | 7% | 1% | 55% | 13% | 13% | 79, 91 |
| The leader | 21% | 28% | 5% | 10% | 1% | 32% | 25% | 14% | 87, 144 |
| Relays | 14% | 23% | 6% | 9% | 0% | 49% | 24% | 0% | 60, 577 |
| Hosts | 4% | 3% | 1% | 3% | 1% | 89% | 1% | 12% | 26, 2 |
| Exporters' machines | 21% | 16% | 3% | 7% | 1% | 52% | 13% | 9% | 123, 8 |
| Banks' machines | 11% | 11% | 2% | 4% | 0% | 72% | 9% | 1% | 620, 2 |

The tunnels' column is also a share of all the cores' time, and is already counted in the first two. It is most of the cost of sending, and real machines would not pay it. Wallets' machines leave out the proofs, which `delay` waits out.
A validator spent about 0.2 cores on its voting thread, 0.2 on sampling proofs, and 0.1 on verifying new ones. No validator published a pace, and three calls of two million were answered `busy`.
What the idle ones waited for is in the first table: an origin holds a record for 130 to 330 ms, of which its queue, its co-signer and its replay take under 10, except in Dubai.

A median validator's memory went from 2.96 to 3.07 GB, a relay's from 0.92 to 1.41, and an exporters' machine's from 1.41 to 1.92. Six minutes do not show whether they level off.

### Why the last were last

- **They waited for others of their own party.** Outside Frankfurt, most of the slowest hundredth belong to the one busiest party, at its region's peak. Those parties' medians were 1.2 s in Frankfurt, 1.6 in Singapore, 1.5 in Hong Kong, 8.8 in Dubai and 2.5 in Virginia.
  Each sent about as many requests, and Dubai's commits were quicker than Singapore's. But the generator gives the busiest party of a small region fewer clerks, so each clerk is busier. We infer that a clerk's transactions, which go one for each commit, then queue. Dubai's were still queueing after its peak had passed.
- **Some had an origin on the wrong continent.** From sending to the receipt took 143 ms for Frankfurt's requests with an origin at home, and 330 to 530 for the 7% with one abroad. Those were 58% of its slowest hundredth.
- **Slow machines mattered little.** Two of Frankfurt's validators lost half of their cores to other tenants. They held a record for 160 ms where the others took 134, and wallets sent them 40% less. The drivers with the worst p99 were those of the busiest parties, and had lost little.
- **There was no fault,** and no election.

## What stands in the way, worst first

| | What | The measurement that shows it | What removing it should give |
| --- | --- | --- | --- |
| 1 | **A busy party's proved transactions wait for one another's commits** ([NET-8](bugs/NET-8-a-busy-party-falls-behind-at-a-distance.md)) | `turn` has a p99 of 0.5 to 20 s outside Frankfurt. On one machine, four programs with 20 requests a second waited up to 23 s | The p99 falls to that of the other parties, about 1.8 s. This is all that is beyond twice the limit. **Since this run, [most of it has gone](#after-transactions-stopped-waiting-for-each-other),** but `turn` is still where most of the slowest requests lose most |
| 2 | **A commit crosses between regions four times, where two would do** | From sending to the receipt, the median is 340, 351, 291 and 243 ms in Singapore, Hong Kong, Dubai and Virginia, against floors of 168, 196, 120 and 95. An origin at home is no quicker than one in Frankfurt | About 150 ms from every such request. Until then even the median misses the target. It gains nothing unless wallets also choose origins at home |
| 3 | **Wallets choose origins in third regions** | Between 1 and 14% of a region's requests go to a region that is neither their own, nor Frankfurt, nor next door, and take 330 to 550 ms. So from sending to the receipt the p99 is 510 to 540 ms everywhere, and off the peak the whole wait's is 1.5 to 1.6 s | Their p99 falls by 200 to 350 ms |
| 4 | **The lead stays wherever it was elected** | On these machines the first election chose Hong Kong. On one machine that raised Frankfurt's median from 1.42 to 2.07 s, and nothing moved it | The table above holds only because we moved the lead first |
| 5 | **Waiting for a core** | 100 ms at the 90% and 130 to 230 at the 99%, in every region. It is the gap of 125 ms between the starts of a party with eight cores | The target leaves only 165 to 230 ms above the floor, and this takes most of it |
| 6 | **Small firms at a peak wait longer than off it** | Outside Frankfurt their p99 is 1.81 to 1.90 s at their region's peak, and mostly 1.5 to 1.6 otherwise. Light wallets have 1.85, and hosted ones 1.59. We did not find the cause | About 300 ms of their p99 |
| 7 | **Seals are slow to reach wallets** | A seal closed every 371 ms and not every 250. It then takes 360 to 480 ms to be read, and 850 to 990 at the 99%, of which signatures take 115. Acceptances miss their 1.8 s at the median | About 0.8 s is needed at the p99. It also frees change sooner |
| 8 | **Validators send 295 kB between regions for each transaction,** against a target of 25 | That is 3.4 Gbit/s, without headers. A batch held 1.03 transactions. Each validator took in 79 Mbit/s, **and 38 before the first request** | Bodies are then about half, near the 168 kB that was expected |
| 9 | **A region of six validators has its co-signers abroad** | 106 ms in Dubai, and 5 or 6 elsewhere | 100 ms for origins in Dubai, which matters once 2 and 3 are done |
| 10 | **The leader's commit takes 114 ms, where the round trip is 95** | Followers wait 5 ms for bodies at the median, and 45 to 100 at the 90% | About 20 ms |

We infer that the 38 Mbit/s of row 8 is each validator's check of its nullifiers after a start, which reads the coded history from other regions. It had reached seal 728 of 3,400 after 14 minutes, so it would last through an hour's run. Sending each body once for each region will not meet the target while that goes on.
Relays and validators exchanged another 26 kB between regions for each transaction, and wallets and relays 27.

## The start that failed

The first start on these machines never got its wallets ready. Light wallets far from their relays turned between two feeds for ever ([LAG-28](bugs/LAG-28-a-far-light-wallet-among-empty-seals.md)), and two drivers with 940 wallets each ran out of their 20,000 files. We stopped the drivers after three minutes, with no request sent.
We added three machines for exporters. We also had one idle exporter commit 32 refusals, since 0.6 gets past that bug once eight or more transactions follow the empty seals. The second start was ready in 66 s. **A later run of 0.6 needs the same.**

## On one machine

These had 15 validators, 10 relays and 3,040 parties on 32 cores of AMD EPYC, at 2,000 requests a second for 60 s, with a peak of 12 s in each region. They are the cases `world`, `world-far-leader`, `world-lost` and `world-degraded` of `bench/one-machine`, at other times of the faults.
Release 0.6 and main at f4142d98 alternated on the same workloads. These are all the runs, and every answer was right in each. Waits are median and p99, in seconds.

| Case | Build | Packets over 5 ms late | Frankfurt | Singapore | Hong Kong | Dubai | Virginia | kB among validators |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Leader in Frankfurt | 0.6 | 0.00% | 1.42, 8.1 | 1.76, 21.3 | 1.64, 18.6 | 1.91, 13.5 | 1.65, 10.1 | 41 |
| | Main | 0.00% | 1.40, 5.4 | 1.79, 20.4 | 1.75, 19.8 | 2.00, 13.2 | 1.79, 10.8 | 41 |
| Leader in Hong Kong | 0.6 | 0.00% | 2.07, 23.0 | 1.80, 12.8 | 1.69, 12.6 | 3.44, 25.1 | 4.60, 26.1 | 46 |
| | Main | **33%** | 39, 78 | 46, 67 | 38, 55 | 35, 49 | 24, 52 | 119 |
| Frankfurt is lost from 18 to 42 s | 0.6 | **2.8%** | 4.97, 77 | 5.54, 25 | 2.06, 23 | 6.03, 24 | 7.90, 18 | 50 |
| | Main | **2.9%** | 5.38, 85 | 4.71, 18 | 2.06, 19 | 7.33, 24 | 7.10, 25 | 49 |
| Frankfurt's links to Asia and Dubai degrade at 12 s | 0.6 | **2.3%** | 2.72, 21 | 7.35, 75 | 4.83, 56 | 7.34, 24 | 5.46, 13 | 40 |
| | Main | **6.4%** | 3.93, 21 | 10.1, 76 | 7.67, 56 | 6.51, 22 | 4.20, 11 | 40 |

**Only the first three rows are good timings.** From the fourth run on, the machine's cores waited 800 to 1,450 s in all for their host, against under 80 before, and the late packets show it. The rest say only this: a new leader took over 0.8 and 0.9 s after Frankfurt was lost, and degraded links moved no leader.

The tail is much worse here than at full size. A tenth of the parties send the same traffic, through a tenth of the clerks, so many more of them queue as in row 1. One machine is therefore a good place to work on that row.

## After transactions stopped waiting for each other

c2bae431 lets a clerk's transactions be sent without waiting for each other's commits. So 0.6 and main at b5dc0504 alternated three times on the case `world`, with the leader in Frankfurt and a fresh seed for each pair. Main has many other changes too, and we did not measure that one by itself. These are all the runs, and every answer was right.

| Seed | Build | Packets over 5 ms late | All | Frankfurt | Singapore | Hong Kong | Dubai | Virginia |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 710 | 0.6 | 0.00% | 1.59, 18.0 | 1.36, 2.6 | 1.66, 20.3 | 1.65, 19.4 | 1.98, 14.3 | 1.78, 10.1 |
| | Main | 0.10% | 1.98, 4.8 | 1.93, 5.1 | 1.93, 3.7 | 2.09, 4.7 | 2.12, 5.5 | 1.86, 4.6 |
| 711 | 0.6 | 0.01% | 1.82, 18.0 | 2.12, 7.0 | 1.78, 18.1 | 1.65, 20.9 | 2.07, 13.2 | 1.63, 10.2 |
| | Main | 0.00% | 1.39, 2.1 | 1.29, 2.0 | 1.46, 2.2 | 1.47, 2.1 | 1.39, 2.1 | 1.32, 1.9 |
| 712 | 0.6 | 0.00% | 1.71, 20.2 | 1.41, 3.2 | 1.76, 21.6 | 1.75, 22.4 | 2.25, 14.8 | 2.07, 10.9 |
| | Main | 0.01% | 1.46, 2.5 | 1.51, 2.9 | 1.52, 2.5 | 1.54, 2.2 | 1.42, 2.2 | 1.32, 2.1 |

Main's first run had a worse median than 0.6's. Its cores waited 277 s for their host, against 25 to 72 in the other five, and 4.5% of its packets were over 1 ms late, against under 0.8%. So read that figure too: this load leaves one machine little to spare.

In main's other two runs, `turn` had a p99 of 0.5 to 1.0 s, and 63 to 84% of the slowest hundredth still lost most there. They now belong to many parties. We have not found what those transactions wait for. Rows 2, 3, 7 and 9 of the list, and the 41 kB among 15 validators, are as they were.
Main has not been run at full size.

## After the first changes to coordination

07fa3bae has near origins, commits in two crossings, couriers, and transactions that do not wait for a Confirm. This is one run of it on 32 quiet cores, with 15 validators and 3,040 parties at 2,000 requests a second for 30 s. The peak moved every 6 s, which is far harsher than the target's six minutes. Every answer was right. Times are in ms, as median / 90% / 99%.

| | Frankfurt | Singapore | Hong Kong | Dubai | Virginia |
| --- | --- | --- | --- | --- | --- |
| **The limit** | **1095** | **1168** | **1196** | **1120** | **1095** |
| **Entry to answer** | **1266 / 1705 / 2267** | **1257 / 1370 / 2116** | **1292 / 1455 / 2243** | **1302 / 1616 / 2185** | **1191 / 1301 / 1714** |
| Waiting for a core and for notes | 8 / 120 / 439 | 29 / 140 / 228 | 33 / 193 / 288 | 46 / 160 / 697 | 34 / 114 / 266 |
| Waiting for its turn to be sent | 1 / 8 / 420 | 0 / 2 / 27 | 0 / 3 / 22 | 0 / 3 / 303 | 0 / 3 / 16 |
| At the origin | 196 / 587 / 675 | 193 / 248 / 885 | 221 / 297 / 940 | 210 / 492 / 648 | 115 / 180 / 441 |
| A validator's wait for bodies | 0 / 2 / 6 | 2 / 220 / 3687 | 1 / 5 / 3340 | 6 / 663 / 3060 | 1 / 116 / over 4000 |
| Requests whose origin was abroad | 3% | 2% | 5% | 15% | 14% |

The bottleneck had moved to bodies, in the seconds after each move of the peak. Links that became long after they had connected were still treated as short, which fe6938c6 mended. One run of c078bd28 then had p99s of **1.41, 1.44, 1.55, 1.53 and 1.40 s**, and 18 kB between regions for each transaction. All five targets are still missed.

What stands in the way now, worst first:

1. **Waiting for a core and for notes,** which is 230 to 700 ms at the 99%. The targets leave only 165 to 230 for everything.
2. **A sudden load on a long link,** which still makes bodies one round trip late after each move of the peak.
3. **Dubai's commit,** which cannot take under 184 ms while Frankfurt leads, against a floor of 120.

At 1,000 requests a second we also played three faults on 07fa3bae, once each.

| Fault | What happened |
| --- | --- |
| Frankfurt was cut off for 30 s | Singapore led after 0.9 s. Elsewhere the longest wait was 3.9 s, and the p99 was 1.3 to 1.5 s between moves of the peak and about 2 s after each. Frankfurt's return raised it to 3.0 s for five seconds. The lead went back after 15 s |
| Frankfurt's links to Asia and Dubai degraded | The lead moved to Virginia after 6.6 s, and stayed. Asia's p99 was 5 to 8 s at first, and 2.1 s at the end |
| Hong Kong led first | The lead was in Frankfurt before the first request |

### Before and after, alternating

61c94345 and ed83136d alternated on 32 quiet cores, with `world` for 25 s and `roomy` for 10 s. These are all the runs, and the figures are p99s in seconds.

| Seed | Build | Frankfurt | Singapore | Hong Kong | Dubai | Virginia | Acceptances | kB among validators | `roomy` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 940 | Before | 3.61 | 2.42 | 2.39 | 2.30 | 2.17 | 2.82 to 3.96 | 43 | Not reached |
| | After | 1.39 | 1.43 | 1.53 | 1.53 | 1.38 | 1.55 to 1.88 | 18 | 1.19 |
| 941 | Before | Failed | | | | | | | 1.20 |
| | After | 1.45 | 1.52 | 1.62 | 1.57 | 1.44 | 1.56 to 1.88 | 19 | 1.22 |
| 942 | Before | 2.31 | 2.35 | 2.85 | 2.25 | 2.37 | 2.77 to 3.94 | 41 | 1.18 |
| | After | 1.37 | 1.50 | 1.63 | 1.59 | 1.38 | 1.62 to 1.95 | 18 | 1.19 |

Every answer of ed83136d was right, and in `roomy` no kind of part took over 2% more CPU. Two of 61c94345's runs of `world` failed. The second stopped with the message of [DISK-7](bugs/DISK-7-a-label-passed-for-a-dropped-write.md). The first failed its check of answers and ran out of time. Its report was cut off before the reason, so we only suspect the same cause.
