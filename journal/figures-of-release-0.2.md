# The quarter-end figures of release 0.2

These runs were published with 83c87f1, and made at 7d75d5e on 60 validators of 4 cores. A driver's wallets shared one feed, which real wallets cannot.
With 3,040 separate readers beside them, one run of 33 s held at 1.206 s, and three later ones took over 21 s. [Today's figures](../docs/performance.md) give each wallet its own.

The wallets own 50 million notes, and old history is coded. Each run has a fresh seed and lasts two minutes,
with `--headroom 5.5`, which makes the limits about those of a run of one minute. The leader is killed after 90 s.

| Case | Target | Three runs |
| --- | --- | --- |
| The first minute: draws, repayments and grants | 1.2 | 1.163, 1.179, 1.166 |
| Its maximum | | 4.06, 4.72, 4.36 |
| Its p99 from submission to commit | | 58, 78, 62 ms |
| The minute in which the leader dies | 1.5 | 1.167, 1.170, 1.155 |
| Its maximum | 3.5 | 2.24, 2.25, 2.40 |
| The longest time without a commit | | 46, 100, 69 ms |
| The most memory that any validator used | 2 GiB | 879, 936, 895 MiB |

The first minute's longest waits are for wallets that must merge small notes first. A leader that died in that
minute would therefore probably **miss the maximum of 3.5 s**. The ledger carried 2,780 transactions a second, over half of
them merges.

Release 0.1 (9cc2a9f) was timed alternately against this one, on a young ledger. Its benchmark was patched only to
give each party the same cores. Its backlog grows for as long as the traffic lasts, so each run had only 10 s.

| | Release 0.1 | Release 0.2 |
| --- | --- | --- |
| Wait | 45.2, 44.3, 44.2 | 1.185, 1.185, **1.207** |
| Submission to commit, p99 | 38, 39, 38 ms | 44, 45, 76 ms |

## The other cases on 60 machines

These are at 7d75d5e unless they say otherwise, on validators of 4 cores. A driver's wallets **shared one feed**, so the relays
had little to do, and notes were chosen by the earlier planner. Apart from the ceiling, disks were capped at 15,000 operations a second.

### Other traffic

One run each, of 20 s on a young ledger. The last seven rows are one run, with tight limits (`--headroom 1.2`).

| Case | Target | Measured |
| --- | --- | --- |
| Plain traffic; with references of 36 characters | 1.2 | 1.161; 1.162 |
| 4 cores | 1.35 | 1.272 |
| 64 cores; the same for 60 s | 1.1 | **1.144**; 1.093 |
| The busiest party as a real wallet, with the real prover, at 223 requests a second over HTTPS | 1.25 | **1.274**. See also [wallet groups](#a-wallet-group) |
| Busy parties at their limit (`--headroom 0.1`); the maximum | 4.5 | 3.18; 7.9 |
| An exporter's file of 2,000 rows, to its last answer | 7 | 5.07 |
| A colleague's slowest draw beside it | 1.5 | 1.27 |
| A bank's grants to 2,000 exporters, to the last answer | 68.75 | 67.5 |
| Clerks race for a limit; fill it | 3 | 2.69; 2.34 |
| All that are refused | 4.5 | 2.70 |
| Plain refusals | 1.2 | 1.153 |
| Everyone else's draws and repayments meanwhile | 1.2 | **2.27** |

Wallets [start slowly](pacing-by-the-ledgers-rate.md), so the first 10 s have a p99 of 1.18 s on 8 or 64
cores. In the last row, limits are cut to the need of only 20 s, and over 1% of requests wait a second round for
notes. `planning_bench` gives 2.25 for such limits with no files or races, and 1.14 with those of a minute.

### The ceiling

Exporters have 64 cores and banks 256, on a young ledger. Three runs each.

| Offered | Figure | Target | Measured |
| --- | --- | --- | --- |
| 20,000 transactions a second for 30 s (`--zipf 0 --no-sharing`) | Carried | 20,000 | **17,353, 18,581, 18,963** |
| | Submission to commit, p99 | 250 ms | **3,417, 2,441, 1,732 ms** |
| | The most memory that any validator used | 2 GiB | 1,959, **2,083, 2,649** MiB |
| 100,000 requests a second for 20 s (`--zipf 0.6`) | Wait | 2 | **4.23, 4.32, 4.48** |
| | The same in the second 10 s | | 1.54, 1.53, 1.54 |

**The bottleneck is the validators' CPUs,** which are 85% busy at this rate. Release 0.1 sustained 20,000, with
transactions of under half the size that held a thirteenth of the requests. [The journal](twenty-thousand-again.md)
has the profile and what was tried. 100,000 requests a second take 13,000 transactions. They miss only in the
first seconds, when validators are cold and banks have few notes. Coding of history falls behind at these rates,
and catches up afterwards.

### Old history, and changes of validators

One run each. The aged ledgers of the first six rows had 2 or 5 million notes.

| Case | Target | Measured |
| --- | --- | --- |
| Commit p99 on a young ledger | | 46.0 ms |
| While every validator codes a backlog of history | within 20% | **55.3 ms**, which is 20.4% more |
| While they scrub, and a blank one is repaired | within 20% | 46.3 ms |
| With filters for a tenth of the nullifiers, whose files are dropped from the page cache five times a second | within 20% | **63.9 ms**, at 7,700 disk reads a second. The wait is 1.167 |
| One act adds five validators and removes five, a dead one and the leader among them. Then 29 of the new set are killed | 1.5 | 1.169, and 1.185 in the worst 10 s. The change took 28 s, and a wallet then restored from its seed |
| 29 disks are wiped, and 29 more as soon as `status` allows | nothing lost | 1.187, and 1.234 in the worst 10 s. Safe again after 31 and 32 s. Both restores and the audit passed |
| A blank validator is trusted, over 50 million notes on an idle ledger | 60 s | 43.6 s, in 620 MiB |
| A restore from the seed over those notes, through a relay | 175 MB/s | 115 s, at about **145 MB/s** |
| A validator's disk for each old transaction | 400 bytes | About 360: 198 measured for nullifiers, and a twentieth of its 3,200 for the shard |

The run with few filters began just after their budget was cut, which starts merges. Neither that miss nor the
restore's has been traced. [The journal](coded-history.md#on-sixty-machines) has worse runs on 2 cores.

### Sites and slow validators

These are at 63af836, on validators of 3 cores and a young ledger. Three sites are 80 ms apart, and the leader's is
cut off for 12 s. [The journal](lost-site.md) has the method.

| Case | Target | Three runs of one seed |
| --- | --- | --- |
| Three sites: the first 10 s | 1.4 | 1.377, 1.354, 1.331 |
| The worst later 10 s | 1.4 | 1.354, 1.370, 1.315 |
| The 10 s after the site is lost; the maximum | 2; 3.5 | 1.62, 1.63, 1.71; 2.01, 2.07, 2.21 |
| The 10 s after it returns; the maximum | 2; 3.5 | 1.52, 1.37, 1.57; 2.18, 2.03, 2.06 |
| One site: commit p99 in the 10 s after ten validators, the leader among them, turn 100 to 150 ms slow | 200 ms | 98, 86, 83 ms |

## A wallet group

These are at 883590b, with five validators on separate machines and 2,000 requests a second for 60 s. The busiest
party sends 223 of them over HTTPS, and each of its machines has 8 cores and the real prover. All its requests were
answered. The check of all answers ran for only 8 of the 15 runs, and passed: in the rest, a time limit ended the other parties' driver.

| That party's wait | Target | Three runs |
| --- | --- | --- |
| On one machine | 1.25 | 1.223, 1.240, 1.224 |
| On a group of three | 20 ms more | 1.225, 1.235, 1.225 |
| Its leader is killed; the maximum | 2.5; 4 | 1.89, 1.78, 1.78; 2.45, 2.39, 2.36 |
| Paused | 2.5; 4 | 2.09, 2.09, 2.31; 2.68, 2.66, 2.70 |
| Cut off | 2.5; 4 | 1.89, 2.05, 1.92; 2.24, 2.48, 2.32 |
