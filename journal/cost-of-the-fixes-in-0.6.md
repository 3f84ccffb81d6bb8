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

Each bug's file has the costs that these cases do not meet, such as those in an outage.
