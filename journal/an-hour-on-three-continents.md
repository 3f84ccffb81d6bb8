# An hour on three continents

## The question for many machines

[The rehearsals](rehearsal-at-full-size.md) lasted 12 and 22 minutes. In the longer one, the wallets' memory was still rising at the end, and a validator's disk grew fast enough to fill these machines within an hour.

**Does the ledger keep its p99 through a whole hour at full size, with every answer right? Does memory level off, and does a validator make room on its disk by itself, with default settings?** One machine cannot hold 60 validators, 30,200 wallets and 50 million notes, so the smallest cluster that answers this is the target's own. The run is the case `world-hour`.

Two runs of the case `world` follow, on fresh seeds and the code as it then is. They show how much the figures vary, and what the last changes gained.

Each of those two goes on for a few more steps of 72 s, for a fault that one machine cannot play at the full rate. **What do doubled and lossy links from Frankfurt cost at full size? And does a returning region still slow the others?**

## The hour

This is one run of 56b4fe89, with seed 9301, on 109 machines with 536 cores. They were held for 639 core-hours. Each region had the peak twice, for six minutes each time. **All 7,203,241 answers were right, no wait was over 4.3 s, and every region missed its target for the p99.** One leader led throughout, and 13 proofs were made again.

These are the p99s of every six minutes, in ms. A star marks the region's own peak, and those that meet the target are in bold.

| From minute | Frankfurt | Singapore | Hong Kong | Dubai | Virginia |
| --- | --- | --- | --- | --- | --- |
| *The target* | 1260 | 1340 | 1380 | 1350 | 1260 |
| 0 | 1375* | 1380 | 1395 | 1466 | 1311 |
| 6 | 1384 | 1495* | **1380** | 1383 | 1313 |
| 12 | 1347 | 1375 | 1431* | 1482 | 1334 |
| 18 | 1286 | 1369 | **1363** | 1471* | 1283 |
| 24 | 1328 | **1328** | **1369** | 1405 | 1328* |
| 30 | 1392* | 1370 | **1359** | 1404 | 1290 |
| 36 | 1319 | 1447* | **1367** | 1371 | 1370 |
| 42 | 1312 | 1409 | 1402* | 1451 | 1351 |
| 48 | 1291 | **1338** | **1374** | 1460* | 1332 |
| 54 | 1335 | 1344 | **1350** | **1345** | 1434* |
| *The whole hour* | | | | | |
| Median and p99 | 1170, 1379 | 1264, 1458 | 1261, 1414 | 1271, 1464 | 1234, 1409 |
| Small firms' p99 | 1349 | 1447 | 1374 | 1441 | 1370 |
| Acceptances' p99; the target is 1800 | 1862 | 1987 | 2386 | 1896 | 1872 |
| *As median / 90% / 99%* | | | | | |
| Waiting for a core and for notes | 1 / 93 / 125 | 1 / 96 / 125 | 1 / 94 / 123 | 4 / 101 / 126 | 3 / 100 / 124 |
| To the origin and back | 15 / 52 / 128 | 14 / 40 / 114 | 11 / 28 / 78 | 11 / 35 / 94 | 11 / 29 / 87 |
| At the origin | 133 / 148 / 177 | 214 / 276 / 319 | 230 / 253 / 308 | 227 / 260 / 329 | 168 / 257 / 287 |

Validators sent 230 Mbit/s between regions, which is 19 kB for each transaction against a target of 25.

**The waits did not drift, but for one step, which other tenants caused.** From minute 35, Virginia's median at the origin rose from 140 to 233 ms, and stayed near there. We first suspected that origins had stopped [counting acknowledgements for themselves](commits-in-two-crossings.md). But Frankfurt and Virginia together have 32 validators, and a majority is 31, so the nearest majority has one to spare. One machine in Virginia lost 2.5 of its 4 cores to another tenant from minute 5, and one in Frankfurt lost 2.7 from minute 35. The majority then needs Dubai, and the path from Virginia by Frankfurt and Dubai is 200 ms. For five minutes three more of Frankfurt's machines lost 2 to 2.7 cores, and Singapore's median rose by 65 ms too.
So a p99 of 1.26 s in Virginia needs 31 of those 32 machines to be well at all times.

**The disks looked after themselves.** Between minutes 28 and 38, each validator that we looked at reached 8 GB of free space, and shortened its cache of rows to stay there.

**Memory levelled off on validators, relays and hosts, but not on the wallets' machines.** These are the medians, in GB.

| After minute | 0 | 12 | 24 | 36 | 48 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| Validators | 2.02 | 2.26 | 2.32 | 2.35 | 2.36 | 2.33 |
| Relays | 0.76 | 1.18 | 1.15 | 1.16 | 1.18 | 1.18 |
| Hosts | 1.67 | 2.10 | 2.16 | 2.22 | 2.32 | 2.26 |
| Banks, about 25 on a machine | 1.57 | 1.79 | 1.94 | 2.03 | 2.19 | 2.26 |
| Exporters, about 500 on a machine | 2.36 | 2.95 | 4.19 | 4.55 | 5.28 | 6.00 |

The growth was each store's cache of pages, which could reach 32 MB a wallet. [A quiet store now empties it](bugs/NET-7-memory-that-was-still-growing.md). **That has not run for an hour.**

## The two shorter runs

Both were of c73e4ba6, one after the other on one new set of the same machines, which was held for 339 core-hours. **Every answer was right, and both were slower than the hour.** These are their first six minutes, in ms.

| | Frankfurt | Singapore | Hong Kong | Dubai | Virginia |
| --- | --- | --- | --- | --- | --- |
| *Seed 9402, with 1,153,109 answers* | | | | | |
| Median and p99 | 1177, 1335 | 1286, 1508 | 1280, 1436 | 1323, 1997 | 1185, 1401 |
| Small firms' p99 | 1296 | 1460 | 1386 | 2034 | 1432 |
| Acceptances' p99 | 1786 | 2913 | 1985 | 1846 | 10110 |
| The longest wait | 2679 | 2580 | 2318 | 3507 | 59338 |
| *Seed 9503, with 1,009,460 answers* | | | | | |
| Median and p99 | 1238, 1446 | 1315, 1543 | 1320, 1552 | 1311, 1548 | 1301, 1593 |
| Small firms' p99 | 1416 | 1508 | 1527 | 1526 | 1582 |
| Acceptances' p99 | 2134 | 2384 | 2188 | 2001 | 3481 |
| The longest wait | 2480 | 2767 | 3246 | 3606 | 3297 |

**Other tenants took far more of these machines.** The median validator lost 0.49 and 0.71 of its 4 cores, against 0.27 in the hour. The two worst figures of the first run each coincide with a starved machine. Two of Dubai's four exporters' machines lost over 4 of their 8 cores during its peak. The one machine of Virginia's 20 banks lost 2.3 to 3 of its 4 cores for 80 s, and the waits of up to 59 s were those banks', at that time.
The code differs from the hour's too, so **these runs cannot show what the last changes gained, or that they cost nothing.**

### Degraded links

From 366 s of the first run, Frankfurt's round trips to Asia and Dubai were doubled, and lost 0.5% of their packets each way. Those packets are up to 60,000 bytes long, so a byte meets a loss less often than on a real link. Frankfurt, Singapore and Hong Kong then had the peak in turn.
The lead moved once, to Virginia, after 7 s. The p99s from then on were 1.50, **2.71**, 1.61, **1.88** and 1.45 s, against a target of 1.75, and the longest wait was 5.9 s. During Singapore's peak, one of its exporters' machines lost 3.8 cores, and two of its three relays lost 1.5 and 2.4.

### A short loss of Frankfurt

In the second run Frankfurt was cut off from 370 to 410 s, during its own peak. The budget did not allow ten minutes. Virginia led after about a second, and the lead moved on to Dubai at 403 s. It was back in Frankfurt 36 s after the return.

| Entered at | The others' p99, by region | Their longest wait |
| --- | --- | --- |
| 366 to 376 s | 3.2 to 3.3 | 3.5 |
| 376 to 410 s, with the second move of the lead | 1.8 to 1.9 | 2.1 |
| 410 to 434 s, just after the return | 1.6 to 1.8, and 3.8 in Singapore, which had the peak | 10.4 |
| 434 to 458 s | 1.6 to 1.7 | 6.8 |
| 458 to 504 s | 1.4 to 1.5 | 2.7 |

Frankfurt's last wait of over 5 s ended 45 s after its return. **So a return still slows the others.** Five validators also asked for another leader, and changed none.
