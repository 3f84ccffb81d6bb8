# LOAD-3: other programs can starve a validator's verifiers

A validator that has its machine to itself verifies at nice 10, and answers `busy` once it is 60 ms behind. With other programs on those cores, wallets wait for tens of seconds. No answer is wrong.

`faults_of_wallet_groups` showed it at a load of 130 on 32 cores, where one request of 3,402 stayed open for 47 s. We first suspected the judge and the limit on hints. But 43% of all submissions got `busy` in that time, and every wallet had slowed.
Three of that test's faults then ran on 3 cores beside 12 busy loops, once for each priority.

| Verifiers | Answered `busy` | p99 | Requests that ended too late |
| --- | --- | --- | --- |
| Nice 10, as now | 9,690 of 16,081 | 65.6 s | 28 of 1,240 |
| Nice 3 | 5 of 2,468 | 13.5 s | 0 of 1,411 |

It is not fixed. Having `verifiers_priority` always give the second would do it, but [replay was slower so on 60 machines](../shared-proof-checks.md), and that must be measured again first. The test is unchanged.
