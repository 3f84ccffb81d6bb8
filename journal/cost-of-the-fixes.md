# The cost of the fixes

Each log write now takes [two syncs](a-witness-for-a-logs-end.md). We timed that, with the other fixes of 0.4, on a whole cluster. No fix was timed by itself.

## What they cost

Release 0.3 (59d64fe) and 3fb44a4 were built with `scripts/build` on a virtual machine of 32 cores that ran nothing else. They ran in turn, three times each with no warm-up, and every answer was right.

    SEED=1 bench/one-machine roomy
    SEED=1 bench/one-machine limit beside-files

| Case | 59d64fe | 3fb44a4 |
| --- | --- | --- |
| `roomy`: the p99 wait, in seconds | 1.984, 1.433, 6.206 | 1.811, 1.439, 2.091 |
| Its CPU seconds | 1,174, 1,140, 1,171 | 1,373, 1,383, 1,478 |
| `limit`: the p99 wait | 1.618, 1.634, 1.621 | 2.024, 2.062, 1.973 |
| Its p99.9 | 2.791, 2.888, 2.735 | 3.354, 3.729, 3.229 |
| Its longest wait | 5.022, 4.854, 4.593 | 5.047, 6.211, 5.536 |
| Its median from submission to commit, in ms | 9.9, 10.0, 9.8 | 11.3, 11.1, 10.9 |
| `beside-files`: the p99 apart from the rows | 1.149, 1.148, 1.148 | 1.148, 1.153, 1.155 |
| A colleague's slowest draw beside a file | 2.565, 2.185, 2.241 | 2.587, 2.510, 2.229 |
| The slowest row | 16.118, 16.387, 13.854 | 16.740, 16.612, 16.522 |
| CPU seconds of those two cases together | 846, 862, 827 | 955, 930, 920 |

The peak fills that machine, and its host was busy during `roomy`, so those waits show no difference either way. On a quieter host 0.3 had 1.22 to 1.41 s, as below.
The second sync adds about a millisecond to a commit. The 0.4 s near a limit is probably the price of [one clerk's order](bugs/POOL-8-a-clerks-order.md), since requests no longer overtake there.

`roomy` was run again in the same way at bbeffe4, which also [reads back each sync](bugs/STORE-14-validators-did-not-read-back.md) of a validator. Every answer was right.

| `roomy` | 59d64fe | bbeffe4 |
| --- | --- | --- |
| The p99 wait, in seconds | 1.373, 1.260, 1.309 | 1.418, 1.401, 1.382 |
| The p99 from submission to commit, in ms | 185, 121, 155 | 294, 249, 230 |
| CPU seconds | 1,139, 1,103, 1,129 | 1,351, 1,339, 1,421 |

It was run once more at a019cf7, which has all but the last small fixes. Every answer was right. The host was busy at first, so only the third pair's waits can be compared.

| `roomy` | 59d64fe | a019cf7 |
| --- | --- | --- |
| The p99 wait, in seconds | 1.809, 1.850, 1.229 | 1.944, 1.396, 1.282 |
| The p99 from submission to commit, in ms | 409, 406, 89 | 495, 236, 181 |
| CPU seconds | 1,162, 1,149, 1,092 | 1,474, 1,362, 1,295 |
| Seconds that the cores waited for the host | 98, 56, 1 | 247, 15, 4 |

## The first try, in which the new code failed

Release 0.3 (59d64fe) and 8181588 were built with `scripts/build` on an otherwise idle virtual machine of 32 cores. They ran in turn, three times each with no warm-up, and each run was allowed 130 s for both commands.

    SEED=1 bench/one-machine roomy
    SEED=1 SPAN=10 bench/one-machine tight

| Commit, run | `roomy`: p50, p99, p99.9 and longest wait, in seconds | p50 and p99 to commit, in ms | Transactions a second | Check |
| --- | --- | --- | --- | --- |
| 59d64fe, 1 | 1.050, 1.219, 1.455, 2.549 | 13, 92 | 1,357 | Every answer is right |
| 59d64fe, 2 | 1.065, 1.405, 1.599, 2.691 | 17, 189 | 1,348 | Every answer is right |
| 59d64fe, 3 | 1.045, 1.234, 1.377, 2.733 | 12, 98 | 1,360 | Every answer is right |
| 8181588, 1 to 3 | None | None | None | Failed, with an empty summary |

`tight` gave no figure. On 0.3 our 130 s were too short and cut it off each time. On 8181588 it failed like `roomy`, and the two together took 105, 92 and 94 s.

### The cause

`bench/one-machine` deletes its report, and its summary drops a line that begins with `pledger:`, so the message of those failures is lost. Small runs on another machine, of 0.3 and 5fa0af5, showed this:

- A driver of 40 wallets held 355 descriptors on 0.3, and 442 on 5fa0af5. Each wallet now has `wallet.db` and `wallet.db-wal` open twice, and seven had `wallet.db-mark` open.
- `drivers_needed` in `src/bench/local_drivers.cpp` allowed for two files a store. So it gives 3,040 wallets one driver under a limit of 20,000 descriptors, where they now need about 24,000. That is the other machine's limit; we did not read the idle one's.
- Under `ulimit -n 830`, a workload of `--seed 1 --exporters 98 --banks 2 --rate 5 --seconds 4` passed on 0.3. On 5fa0af5 it ended before any request with `pledger: cannot read .../wallet.db`.
- With 40 wallets and enough descriptors, every answer was right on both.

The benchmark now counts a wallet's files (6b03e6d), and the runs at the top of this file then passed.
