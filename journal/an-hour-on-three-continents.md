# An hour on three continents

## The question for many machines

[The rehearsals](rehearsal-at-full-size.md) lasted 12 and 22 minutes. In the longer one, the wallets' memory was still rising at the end, and a validator's disk grew fast enough to fill these machines within an hour.

**Does the ledger keep its p99 through a whole hour at full size, with every answer right? Does memory level off, and does a validator make room on its disk by itself, with default settings?** One machine cannot hold 60 validators, 30,200 wallets and 50 million notes, so the smallest cluster that answers this is the target's own. The run is the case `world-hour`.

Two runs of the case `world` follow, on fresh seeds and the code as it then is. They show how much the figures vary, and what the last changes gained.

Each of those two goes on for three more steps of 72 s, for a fault that one machine cannot play at the full rate. **What do doubled and lossy links from Frankfurt cost at full size? And does a returning region still slow the others?**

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
