# What the fixes of 0.6 cost

We ran `bench/one-machine roomy limit paybacks` on 6dd86d6d and dac318e1 alternately, three times each, on a machine of 32 cores that ran nothing else.
Each run drew a new seed and used the `delay` prover. Every answer was right. The repairs that came after dac318e1 are not measured here.

| Case | Commit | Seeds | p99 of the answer, s | Longest answer, s | Transactions a second | Proofs made again |
| --- | --- | --- | --- | --- | --- | --- |
| `roomy` | 6dd86d6d | 7986, 847, 2 | 1.667, 1.238, 1.221 | 2.40, 2.76, 2.35 | 1331, 1369, 1372 | 0, 0, 0 |
| | dac318e1 | 1677, 18402, 18592 | 1.193, 1.254, 1.276 | 1.86, 2.47, 2.40 | 1372, 1366, 1365 | 0, 0, 0 |
| `limit` | 6dd86d6d | 30027, 25739, 15348 | 1.530, 1.490, 1.504 | 3.83, 3.67, 3.95 | 717, 729, 720 | 12, 10, 29 |
| | dac318e1 | 6557, 28168, 5355 | 1.499, 1.502, 1.508 | 3.56, 3.68, 3.62 | 718, 714, 714 | 20, 40, 13 |
| `paybacks` | 6dd86d6d | 18100, 22178, 22405 | 1.264, 1.264, 1.238 | 4.22, 3.53, 3.80 | 958, 961, 961 | 4, 2, 1 |
| | dac318e1 | 30025, 4634, 1520 | 1.254, 1.270, 1.259 | 4.22, 3.88, 3.82 | 961, 962, 957 | 4, 4, 7 |

No cost stands out from the noise. The first run of 6dd86d6d waited 236 s for its host's processors, against 12 to 48 s in the others, so its 1.667 s shows no gain.
One line's paybacks now commit in turn, and their own p99 was 1.52, 1.91 and 1.59 s, against 1.61, 1.60 and 1.46 s.

## With the fixes of rank 2

We ran `bench/one-machine roomy paybacks light one-wallet` in the same way on 6dd86d6d and 0af28091. That has lanes in turn, the undo log, checkpoints that are read back, watermarks and stand-ins. It lacks the bank's clock and the testers' later repairs.
Every run exited 0, which it does only if every answer is right.

| Case | Commit | Seeds | p99 of the answer, s | Longest answer, s |
| --- | --- | --- | --- | --- |
| `roomy` | 6dd86d6d | 25169, 6434, 7542 | 1.175, 1.405, 1.199 | 1.91, 2.61, 2.34 |
| | 0af28091 | 31156, 10811, 17471 | 1.278, 1.318, 1.179 | 1.79, 1.66, 2.53 |
| `paybacks` | 6dd86d6d | 32571, 26007, 24924 | 1.235, 1.264, 1.287 | 5.10, 4.07, 4.90 |
| | 0af28091 | 16559, 3016, 19478 | 1.264, 1.264, 1.281 | 4.50, 4.98, 4.72 |
| `light`, at the light wallets | 6dd86d6d | 29525, 3858, 17486 | 1.134, 1.169, 1.138 | 1.89, 2.17, 2.21 |
| | 0af28091 | 11375, 12077, 23020 | **1.489, 1.480, 1.464** | 3.24, 3.08, 2.63 |
| `one-wallet` | 6dd86d6d | 24010, 30906, 8640 | 1.258, 1.291, 1.248 | 1.68, 1.82, 1.62 |
| | 0af28091 | 20055, 5536, 12965 | **1.542, 1.733, 1.786** | 1.67, 1.85, 1.93 |

Three costs stand out. A light wallet's p99 is a third of a second longer, and that of one program at 1,800 requests a second is up to half a second longer.
The likely causes are the wait for mail and lanes in turn, but no run took either alone. In `roomy` a wallet also takes 1.30 to 1.40 MB, against 1.18 to 1.26.
The p99 of `roomy` follows how long each run waited for its host's processors, which was 22, 192 and 41 s for 6dd86d6d, and 100, 152 and 43 s for 0af28091.

## With the testers' last repairs

We ran `bench/one-machine roomy paybacks` in the same way on 6dd86d6d and 4e48d01e. Only the repair of ANSWER-50 came later. Every run exited 0.

| Case | Commit | Seeds | p99 of the answer, s | Longest answer, s | MB a wallet |
| --- | --- | --- | --- | --- | --- |
| `roomy` | 6dd86d6d | 6185, 14224, 11490 | 1.203, 1.246, 1.176 | 2.33, 2.18, 2.23 | 1.19, 1.27, 1.21 |
| | 4e48d01e | 15078, 11983, 23646 | 1.174, **1.560**, 1.169 | 2.37, 2.25, 1.80 | 1.30, 1.37, 1.29 |
| `paybacks` | 6dd86d6d | 22447, 16182, 10815 | 1.264, 1.257, 1.233 | 3.98, 4.38, 4.58 | 2.70, 2.65, 2.66 |
| | 4e48d01e | 18005, 13314, 23962 | 1.291, 1.287, 1.276 | 4.55, 4.30, 4.06 | 3.14, 3.18, 3.16 |

The p99 of `paybacks` is about 0.03 s longer, and its wallets take 18% more memory. The whole runs took 4% more processor time.
The second runs waited 212 and 177 s for their host's processors, and the others under 23 s. The new code suffered more from that than the old, and one run cannot say whether that is chance.

Each bug's file has the costs that these cases do not meet, such as those in an outage.
