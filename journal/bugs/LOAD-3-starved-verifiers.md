# LOAD-3: other programs could starve a validator's verifiers

A validator that had its machine to itself verified at nice 10, and answers `busy` once it is 60 ms behind. With other programs on those cores, wallets waited for tens of seconds. No answer was wrong.

`faults_of_wallet_groups` showed it at a load of 130 on 32 cores, where one request of 3,402 stayed open for 47 s. We first suspected the judge and the limit on hints. But 43% of all submissions got `busy` in that time, and every wallet had slowed.
Three of that test's faults then ran on 3 cores beside 12 busy loops, once for each priority.

| Verifiers | Answered `busy` | p99 | Requests that ended too late |
| --- | --- | --- | --- |
| Nice 10 | 9,690 of 16,081 | 65.6 s | 28 of 1,240 |
| Nice 3 | 5 of 2,468 | 13.5 s | 0 of 1,411 |

**Fix.** Verifiers now always run at nice 3. We had kept nice 10 because [replay was once slower without it](../shared-proof-checks.md), but they now have long time slices, and so yield to a thread that wakes.
On 60 machines a validator held a record for [96 ms with either priority](../ten-times-on-many-machines.md#the-runs-for-the-release), in one run of each.

**Test.** `ServerTest.AVerifierGetsHalfAsMuchOfACoreAsAnotherProgramDoes`. `faults_of_wallet_groups` is unchanged.
