# The waits and faults of five regions, on one machine

The target is that the waits and three faults hold with 15 validators, in three runs that alternate with release 0.6. **That is not met.** Only degraded links were run in that way, and they miss narrowly.

Each of those runs is a case of `bench/regional-faults`, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. It has 3,040 parties at the full 2,000 requests a second for 50 s. The peak moves every 10 s, which is far harsher than the target's six minutes, since [each move meets closed windows](each-body-crosses-once.md#a-sudden-load-meets-a-closed-window).
Release 0.6 is the commit of `bench/release-0.6`, and played the same seed just before. These are all the runs, and every answer was right in each. Times are in seconds.

## Degraded links

From the second second, Frankfurt's round trips to Asia and Dubai double and lose 0.5%. The target is a p99 of 1.75 s, and at most one election. The new code is 014231e9. In every run under 0.5% of the packets were over 1 ms late.

| Seed | Release | All requests' p99 and longest | Frankfurt | Singapore | Hong Kong | Dubai | Virginia | Elections | Acceptances' p99 | kB among validators |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7401 | 0.6 | 33.3, 61.8 | 6.62, 1.96 | 8.15, 55.1 | 3.28, 37.8 | 2.62, 21.3 | 2.23, 8.04 | 0 | 5.88 | 34.9 |
| | 0.7 | **1.82**, 3.2 | 1.84, 1.39 | 2.09, 1.74 | 3.11, 1.64 | 2.02, 1.68 | 1.74, 1.39 | 1 | 2.13 | 18.9 |
| 7402 | 0.6 | 21.2, 47.3 | 5.37, 1.67 | 8.12, 39.1 | 2.87, 21.7 | 2.97, 18.6 | 2.17, 8.21 | 0 | 4.38 | 35.1 |
| | 0.7 | **1.81**, 3.6 | 1.75, 1.37 | 2.04, **1.84** | 2.53, 1.68 | 2.02, 1.71 | 1.68, 1.44 | 1 | 2.34 | 18.9 |
| 7403 | 0.6 | 19.7, 60.3 | 10.9, 3.59 | 7.08, 50.0 | 4.15, 18.6 | 3.39, 19.3 | 2.50, 7.57 | 0 | 4.38 | 35.1 |
| | 0.7 | 1.74, 3.1 | 1.80, 1.47 | 2.01, 1.66 | 2.44, 1.61 | 2.07, 1.66 | 1.78, 1.53 | 1 | 2.16 | 19.1 |

A region's cell has its p99 for the first ten seconds of the fault, and then for the rest. The lead moved to Virginia about 6 s into the fault, and stayed.
**The target was met in one run of three over the whole run, and in two once the lead had moved.**

## The other cases

**The calm peak, the loss of a region and the split have no quiet run of this release at the full rate.** `bench/regional-faults calm lost split` plays them, but has itself been run only for degraded links.
These are single runs of `pledger bench` with 15 validators and 910 parties at 400 requests a second, on a machine with a load of about 100. None alternated with 0.6. Every answer was right.

| Fault | Target | Found |
| --- | --- | --- |
| Frankfurt is lost with the leader for 58 s, on the code of dd6ba93a | A p99 of 1.5 s elsewhere within 30 s | 1.20 to 1.41 in the last 8 s before the return |
| | No wait over 5 s elsewhere | 2.3 s at the cut, in a run of slightly earlier code |
| | Its return slows nobody | **Missed.** The p99 was [up to 1.97 s](a-region-that-returns.md#the-mark-was-not-enough) for a few seconds |
| Asia and Dubai are split off for 22 s, on code from just before d12029fc | They refuse writes within 5 s | All seven validators did within 1.9 s |
| | The others go on | Frankfurt's and Virginia's longest wait was 1.3 s |
| | A wallet that reaches both sides moves | They did. The requests that met the split waited up to 5.3 s |

## What we looked for, and did not find

**Cheap time at an origin.** In virtual time a record spends 9 ms more than the round trip there among 15 validators, and 13 among 60. At full size it is 23 to 40. About 10 of those are the gaps between batches and between entries, by the cadence's own figures, and halving them would double the messages that take most of a validator's CPU. We infer that much of the rest is the machines: Frankfurt's majority needs 11 of Virginia's 12 validators, so every commit waits for nearly the slowest of those. We changed nothing.

**Cheap CPU at one site.** We profiled 0.6 and 0.7 once each, with 60 validators at 500 requests a second, on a machine with a load of 100. Validators took 115 CPU seconds in both, and drivers 33 and 32. The voting thread had 15% more samples, but no function of ours explained over a fifteenth of that. The largest was `Distances::to`, with 0.3% of a validator's time. That run is too small and too noisy to say whether `sixty` is within a tenth.
