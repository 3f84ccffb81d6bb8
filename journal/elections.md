# Elections among sixty

## The problem

With random timers, 60 voters split the vote: libraft needed a second term in 4 of 10 failovers with
pre-vote, and in all 10 without. Commits must resume within 1 s, also with 29 down and across sites.

## What was measured

The core's simulator, 60 voters under load, 3 ms syncs, 100 seeds a cell. It charges no CPU for a
message. The time runs from the leader's death to the next commit, with no closed-connection hint.
The 29 that are down are those whose turns come first. Medians; the worst was within 5 ms of each.

| Turn | 2 ms round trip | and 29 down | 80 ms round trip | and 29 down |
| --- | --- | --- | --- | --- |
| 0 ms | 378 ms | 382 ms | 652 ms | 656 ms |
| 2 ms | 379 ms | 440 ms | 652 ms | 712 ms |
| 5 ms | 378 ms | 523 ms | 651 ms | 796 ms |
| 20 ms | 378 ms | 943 ms | 652 ms | 1,217 ms |

No run needed a second term. The first guess was that turns keep candidates apart, and began at
5 ms. The first row shows otherwise: what prevents a split is that a candidate gives way to a better
one during the pre-vote. Turns only save messages (all at once is about 7,000), so they were 2 ms.

## What went wrong

- Giving way has a trap, found by reasoning: a node that can send but not receive would ask for
  pre-votes for ever and keep everyone waiting. So after one try a node must first get a quorum's
  answer to a probe, which asks nobody to wait.
- The hint that the leader's connection closed was undone by its last append, if that was handled
  after the hint: 55 ms became 380 ms. The leader is now doubted for 25 ms whatever arrives. With
  the hint, failover takes 54 ms, or 115 ms with 29 down. An append more than 25 ms behind the hint
  still undoes it.
- A new leader counted every follower as just heard from, so one that could not send believed for
  a second more that it was in a quorum. The one-way partition test found it.

## When many die at once

On 60 machines, killing 29 with the leader stopped commits for 237 ms. The table above has all deaths
at one instant and noticed at once, which is not what a kill on 29 machines does. So the core's
simulator got deaths spread over time, each noticed up to 20 ms late by each survivor. The figures
are the longest time without a commit, in ms, with a round trip of 2 to 6 ms and 3 ms syncs.

| Deaths spread over | Before, 100 seeds: median; 90th percentile; worst | After, the same seeds | After, worst of 400 seeds |
| --- | --- | --- | --- |
| 0 ms | 110; 118; 122 | 46; 50; 54 | 56 |
| 30 ms | 106; 118; 122 | 46; 68; 78 | 434 |
| 150 ms | 104; 476; 522 | 46; 84; 118 | 460 |

The long waits came from backing a candidate that died next: only the leader's death was a hint. Now
the candidate's is too, turns are now 0.5 ms, and the 25 ms of waiting for others to notice is gone,
because a late voter grants the pre-vote that it had refused.

The first version of that stalled for 350 ms in 4 of 400 runs, with nobody campaigning. We took it
that voters waited for each other in a ring, since each remembered only the last candidate that it
had backed, and made each remember the best. Two of twelve batches of 100 runs still had a worst above 400 ms; those were not traced.
None of this has been measured on real machines.
