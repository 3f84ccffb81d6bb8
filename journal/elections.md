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
| **2 ms** | 379 ms | 440 ms | 652 ms | 712 ms |
| 5 ms | 378 ms | 523 ms | 651 ms | 796 ms |
| 20 ms | 378 ms | 943 ms | 652 ms | 1,217 ms |

No run needed a second term. The first guess was that turns keep candidates apart, and began at
5 ms. The first row shows otherwise: what prevents a split is that a candidate gives way to a better
one during the pre-vote. Turns only save messages (all at once is about 7,000), so they are 2 ms.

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
