# The cost of the fixes

Each log write now takes [two syncs](a-witness-for-a-logs-end.md). We meant to time that, with the other fixes of 0.4, on a whole cluster. **Every run of the new code failed, so the cost is still unknown.**

## The runs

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

## The likely cause

`bench/one-machine` deletes its report, and its summary drops a line that begins with `pledger:`, so the message of those failures is lost. Small runs on another machine, of 0.3 and 5fa0af5, showed this:

- A driver of 40 wallets held 355 descriptors on 0.3, and 442 on 5fa0af5. Each wallet now has `wallet.db` and `wallet.db-wal` open twice, and seven had `wallet.db-mark` open.
- `drivers_needed` in `src/bench/local_drivers.cpp` allowed for two files a store. So it gives 3,040 wallets one driver under a limit of 20,000 descriptors, where they now need about 24,000. That is the other machine's limit; we did not read the idle one's.
- Under `ulimit -n 830`, a workload of `--seed 1 --exporters 98 --banks 2 --rate 5 --seconds 4` passed on 0.3. On 5fa0af5 it ended before any request with `pledger: cannot read .../wallet.db`.
- With 40 wallets and enough descriptors, every answer was right on both.
