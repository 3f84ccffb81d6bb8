# A leader that is slow but live

## The problem

Ten slow validators cost nothing unless the leader was one of them. Then every commit took its delay
twice, and nothing replaced it, since its heartbeats kept coming. But across three sites every leader
needs 80 ms, and under overload whoever leads is the slowest, so slowness alone must move nothing.

## Options

Only the last was built; the others were reasoned.

| Option | Why not |
| --- | --- |
| Resign when commits take longer than a limit | Distant sites would elect for ever, and the next in turn may be slow too |
| Followers depose a leader whose messages come late | A follower cannot tell the leader's slow link from its own, or from distance |
| Everyone measures round trips to everyone, always | Messages at all times for a rare case, and a sweep of 60 takes seconds |
| **Trials, only while the leader is slow** | |

In a trial the leader and one follower do the same thing at the same time: ping everyone and time a
majority. So the comparison needs no limit in milliseconds that would suit only one network. The
hand-over is an ordinary election that skips loyalty, so it adds nothing to what safety rests on.

The leader resigns as it sends the last of its log, and does not wait for that to be acknowledged.
On its slow link that wait would add a round trip in which nothing is ordered.

Trials alone would flap under overload, where the idle follower always wins. So a successor that loses
from the start stays. The price is that one that really turns slow in its first 5 s stays for 10 minutes.

## What was shown

In virtual time only (`succession_test.cpp`):

| Case | Result |
| --- | --- |
| 10 of 60 with 100 or 150 ms added, the leader among them | A quick one leads within 2 s, after one election; a commit then takes under 20 ms |
| The leader and the next in turn sync in 200 ms | Another leads within 2 s |
| Three sites 120 ms apart, or every disk at 150 ms, for 60 s | No election |
| Twenty stalls of 300 ms | No election |
| Whoever leads is 120 ms slower, for 120 s | One election |

A leader whose round trip is under one heartbeat, 50 ms, holds no trial, and neither does one whose
replay alone is slow.
