# What the one judge and certificates did to the wait

Release 0.4 (3e96f673) and 6fba390a ran in turn on a virtual machine of 32 cores that ran nothing else, with the seeds 7101 to 7103, which nobody had tuned to.
The later commit has the judge, certificates, signed votes and the sampling of proofs together, so these runs do not separate them. Every answer was right in every run.

    SEED=7101 bench/one-machine roomy limit

The busy clerk is one exporter within 1% of its limit, with 150 requests a second for 40 s. A quarter come from one clerk, and one draw in a hundred is too large. It ran beside `limit`, on a cluster of its own.

| Case, in seconds | Target | 3e96f673 | 6fba390a |
| --- | --- | --- | --- |
| The busy clerk, p99 | 2.5 | 48.8, 24.1, 24.2 | 1.96, 1.49, 1.50 |
| Its longest wait | 4 | 50.5, 25.1, 25.5 | 3.55, 2.04, 2.45 |
| `limit`, p99 | 1.6 | 2.50, 2.09, 1.89 | 1.48, 1.50, 1.48 |
| Its longest wait | | 6.7, 4.6, 6.3 | 3.6, 3.7, 4.0 |
| Its proofs that were made again, as a count | | 117, 131, 114 | 16, 39, 20 |
| `roomy`, p50 | | 1.052, 1.103, 1.053 | 1.093, 1.076, 1.070 |
| `roomy`, p99 | At most 0.01 more | 1.290, 1.494, 1.343 | 1.397, 1.383, 1.382 |
| Its CPU time | | 1,226, 1,284, 1,227 | 1,318, 1,323, 1,292 |
| Time that the host kept the cores waiting, over each whole run | | 8, 103, 7 | 42, 14, 54 |

Near a limit the judge does what it was built for. At the peak, the median p99 is 40 ms worse, against a budget of 10 ms. That is inside 0.4's own range, but 0.4's worst run was
the one that its host disturbed most, and the rise of 7% in CPU time is outside the range. So the budget counts as missed. `roomy` fills the machine, so any added CPU time becomes waiting.

The added time has not been profiled. By arithmetic, the largest part is that each of 3,000 exporters checks two signatures for each seal where it checked one: at 50 µs and four seals a second, 0.6 of a core. Each
also reads 2 kB more for each seal, and each validator samples proofs on up to a quarter of a core.

Sixty validators at 500 transactions a second were timed only on a machine with other heavy load. Apart from sampling, each took 13.8, 12.2 and 13.0% of a core on 0.4, and 15.0, 13.6 and 13.6% with certificates.
A request that needs change from the last transaction now also waits for its seal's sync and certificate. Signing on a small synced record, in place of the whole synced seal, is the untried way to shorten that.

## Files and paybacks

These three cases ran side by side on the same kind of machine, in turn with 0.4, on the seeds 7201 to 7203. Sharing the machine lengthens every wait. Every answer was right.

| Case, in seconds | 3e96f673 | e30f916f |
| --- | --- | --- |
| `beside-files`, the slowest row | 15.4, 16.0, 16.1 | 11.0, 10.8, 10.6 |
| Its p99 apart from rows | 1.181, 1.183, 1.176 | 1.183, 1.180, 1.199 |
| `bank-file`, the slowest row | 73.1, 72.1, 72.8 | 74.3, 72.6, 72.8 |
| `paybacks`, p99 | 1.42, 1.39, 1.32 | 1.31, 1.30, 1.42 |

## A validator's CPU time, later

Five validators were offered 1,350 transactions a second on a busy machine, once for each release. Apart from verifying and sampling, each took 293 µs for a transaction on 0.4, and 302 at ce9903c3.
Voting, the log and replay fell from 239 to 194. HTTP, the feed and the cache of rows rose from 45 to 91, mostly since every wallet now fetches its transaction's path. Seals' syncs took 5.
So the budget of a tenth seems to hold, but the later release also carried more in that time, which makes batches cheaper. Half of 0.3's time is far off.

## At the release

`roomy` ran in turn with 0.4 on a machine that ran nothing else, with the seeds 4511 to 4513. Every answer was right. **Both budgets are met,** though by all of the release's changes together, so this does not show that certificates are free.

| | Budget | 3e96f673 | cba9d11b |
| --- | --- | --- | --- |
| The wait's p99, s | 0.01 more | 1.215, 1.332, 1.418 | 1.159, 1.163, 1.163 |
| Five validators' cores, apart from the threads that sample | A tenth more | 9.07, 8.84, 8.54 | 8.60, 8.56, 8.56 |
| Of those, apart from verifying | | 3.27, 3.16, 2.84 | 2.96, 2.98, 2.91 |
| The threads that sample, and read seals | | 0.02 to 0.04 | 0.27 to 0.28 |

The host held back 0.4's cores for 1, 14 and 70 s, so its first run is the fairest.
