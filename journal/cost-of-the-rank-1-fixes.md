# What the first fixes of 0.7 cost

Release 0.7 began by fixing the worst open bugs, with a new format and a change to how a clerk's requests keep their order. So we timed 0.6 (43f3483d) against main (abedb437). **At one site we found no cost beyond the noise, and the noise was large.** Across regions [the p99 fell](where-the-time-goes.md#after-transactions-stopped-waiting-for-each-other) from between 18 and 20 s to between 2.1 and 4.8.

The two alternated three times on 32 cores of AMD EPYC, with a fresh seed for each pair. These are all the runs, and every answer was right. The cases are those of `bench/one-machine`, with the `delay` prover except in `one-wallet`.
They were shortened: `roomy` had 12 s of traffic and the others 15, so the start weighs more than in the published figures. `limit` and `paybacks` ran at the same time, on 16 cores each and one disk. We did not run the busy line.

Waits are median, p99 and longest, in seconds. The last column is how long the machine's cores waited for their host during all four cases.

| Seed | Build | `roomy` | `limit` | `paybacks` | `one-wallet` | Seconds lost |
| --- | --- | --- | --- | --- | --- | --- |
| 720 | 0.6 | 1.05, 1.18, 1.6 | 1.07, 1.96, 3.4 | 1.07, 1.74, 5.4 | 1.58, 1.77, 1.8 | 34 |
| | Main | 1.10, 1.34, 1.6 | 1.11, 2.13, 4.1 | 1.12, 2.12, 4.3 | 1.07, 1.54, 1.6 | 145 |
| 721 | 0.6 | 1.11, 1.36, 1.7 | 1.10, 2.16, 3.7 | 1.11, 2.34, 4.4 | 1.49, 1.80, 1.9 | 158 |
| | Main | 1.20, **1.80**, 2.3 | 1.09, 2.07, 4.2 | 1.10, 1.83, 4.3 | 1.20, 1.75, 1.9 | 163 |
| 722 | 0.6 | 1.17, 1.58, 2.1 | 1.10, 2.27, 3.5 | 1.10, 2.19, 4.0 | 1.12, 1.61, 1.7 | 100 |
| | Main | 1.06, 1.18, 1.6 | 1.08, 2.21, 4.5 | 1.06, 1.68, 4.4 | 1.07, 1.59, 1.8 | 8 |

- Each build had one quiet run. Their p99s in `roomy` were both 1.18 s. The worst of all six was main's 1.80, in the run that lost most time.
- **In `limit`, main's longest wait was worse all three times:** 4.1 to 4.5 s against 3.4 to 3.7. Its p99 was not. We have not looked into that.
- In `one-wallet`, main's median and p99 were better all three times, though the ranges overlap.
- In `roomy`, validators took 8.2 to 8.5 cores with 0.6 and 8.0 to 8.4 with main. Relays took 2.6 and 2.4 to 2.8, and wallets 10.5 to 10.9 and 10.4 to 11.4.

A change of a few per cent would not show in these runs.
