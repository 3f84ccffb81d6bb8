# Release 0.7 against 0.6 and the baseline

[The performance page](../docs/performance.md) has today's figures. This entry lists the runs that compare them with release 0.6, which is 43f3483d, and with [the baseline](baseline.md), which is 292ee97.

## At one site

The target is that `roomy` and `sixty` are no slower than with 0.6, and that no part takes over a tenth more CPU for each transaction. **`roomy` misses it by 30 to 50 ms,** in the only two pairs of runs that the final code had. They alternated b5fd6c34 with the commit that `bench/release-0.6` makes, with 15 s of traffic, on the development machine with no other load. Every answer was right.

| Seed | Release | Median and p99, in s | The commit's median, in ms | Cores of validators, relays and wallets |
| --- | --- | --- | --- | --- |
| 7711 | 0.6 | 1.050, 1.174 | 21 | 8.18, 2.38, 9.82 |
| 7711 | 0.7 | 1.068, 1.205 | 32 | 8.31, 2.53, 10.56 |
| 7712 | 0.6 | 1.062, 1.213 | 25 | 8.22, 2.40, 9.90 |
| 7712 | 0.7 | 1.092, 1.262 | 45 | 8.33, 2.58, 10.81 |

We have not traced the slower commit. `sixty` followed each of those runs, and we stopped all four before their end, having allowed too little time. So its comparisons are of earlier commits.

| Commit of 0.7 | Against 0.6 |
| --- | --- |
| abedb437, in [three alternating runs](cost-of-the-rank-1-fixes.md) | `roomy` had p99s of 1.34, 1.80 and 1.18 s against 1.18, 1.36 and 1.58, which followed the machine's noise. `limit` had 2.13, 2.07 and 2.21 against 1.96, 2.16 and 2.27, and `paybacks` 2.12, 1.83 and 1.68 against 1.74, 2.34 and 2.19. The CPU of `roomy` was within a tenth |
| One before 56b4fe89, of whose runs only a summary was kept | `sixty` had half the p99, but **validators took 9 to 13% more CPU, and wallets 10 to 20% more** |

## Elsewhere

| Case | Where the runs are | Did the releases alternate? |
| --- | --- | --- |
| Five regions, with 60 validators | [0.6](where-the-time-goes.md), and [0.7](an-hour-on-three-continents.md) | No, and 0.6 had fewer machines for its wallets |
| Five regions and their faults, with 15 validators | [One machine](faults-of-regions-on-one-machine.md) | Yes |
| Busy programs | [What a busy wallet waits for](what-a-busy-wallet-waits-for.md#the-rest-of-the-targets) | No |
| A busy line of credit | [A window of keys](a-window-of-keys.md) | Yes, but 0.6 had shorter cases |

The baseline has no loans, hosts, light wallets or regions, so it can play only `roomy`, `sixty` and `limit`.
