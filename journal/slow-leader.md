# A leader that is slow but live

## The problem

Ten slow validators cost nothing unless the leader was one of them. Then every commit took its delay
twice, and nothing replaced it, since its heartbeats kept coming. But across three sites every leader
needs 80 ms, and under overload whoever leads is the slowest, so slowness alone must move nothing.

**Decision:** followers replace a punctual leader as soon as it is late. Trials catch what that misses.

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

## What trials showed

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

## Not waiting to see

Trials took 1.4 s on real machines, and the target is a commit p99 of 200 ms in the 10 s after the delay
begins. Under a leader that is 100 to 150 ms late, a commit takes at least twice that. So the leader must
go within about 0.1 s, or its link must be crossed only once. Only the last of these was built.

| Option | Why not |
| --- | --- |
| Fewer or quicker trials | One trial and the hand-over each cross the slow link, which is already 3% of the 10 s |
| Followers acknowledge to the origin too, which then needs no commit notice | It is a second rule for commits, in a protocol whose disks may be old, and one crossing of 150 ms leaves nothing for a hedge |
| A short election timeout for all | A loaded cluster would elect again and again |
| **A short timeout only after 10 s in which it would not have fired** | |

A delay that begins is a silence of that length, which every follower sees at the same moment. The slow
validators' own requests for votes come late, so a quick one wins without any trial. A follower that is
itself cut off or stalled gets no majority of pre-votes. The timeout is 80 ms, because loyalty lasts two thirds of it and must
span a heartbeat. A delay of less than that needs no new leader to meet the target.

The price is that a leader's stall of 80 ms now causes an election, at most once in 10 s. The test of twenty brief stalls
still sees none, but only because its leader has not been punctual for that long. Six runs among 60 real machines had no such election.

These are commit p99s in the worst 10 s, at 2,000 requests a second on virtual machines of 2 or 3 cores:

| Version | Slow, and by how much | p99, ms |
| --- | --- | --- |
| Trials alone (7b97912) | 7 of 21, and 10 of 21, by 125 ms | 553; 849 |
| | 7 of 21, with 30 disk operations a second | 44 |
| The short timeout | 7 of 21, by 100 and by 150 ms | 322; 136 |
| And the wallets' changes below (63af836) | 10 of 60, by 100, 125 and 150 ms | 98, 86, 83 |

We did not run the short timeout alone among 60, where a blind choice meets a slow validator half as often. So the last row does not show the wallets' share.

## Wallets that chose slow validators

We had assumed that the leader was the whole cause. But 1 to 2% of transactions still took 300 to 600 ms ten
seconds after it had gone, which is a slow validator's own time with no hedge. A model of quiet wallets,
with a third of the validators slow, showed two causes. Of 1,000 records, this many took over 200 ms:

| Change | Records |
| --- | --- |
| None | 31 |
| Do not count the handshake in the first call's time, which had made slow validators look usual | 28 |
| Compare with the quickest when only a few are known. Three slow ones and one quick one had shared a rank | 31 |
| Both | 4 |

The first change has a price. A benchmark's wallets make only one Confirm before the start, and its handshake had been holding their hedges back.
On one machine that was short of cores, four cold starts of 5 s sent 18,200 to 20,100 envelopes, against 14,800 to 16,600, and three had a worse p99.
We kept it, since a real wallet sends a Confirm every 3 s and so soon hedged as early anyway.

Either change made the test of twice the load fail. It turned out to fail for 6 of 12 seeds without them
too, so its pass had been luck. A trace showed each wallet hedging its oldest record whenever the queue grew, though
earlier records were still being answered. It no longer does. The test's hedges fell from 220 to 60, and its answers rose from
about 1,800 to 1,965 of a possible 2,000. In `wallet_bench overload` the p99 behind a queue of 3 s fell from 9.6 to 6.7 s.

One seed of the 12 still misses that test's deadline, by 0.7 s, and one only just meets it, because the wallets' shares drift apart and the
smallest finishes last. Letting small limits grow faster cured that, but raised the p99 at a ceiling of 300 from 4.5 to 5.6 s, so we left it out.

## A leader that waits for a CPU

A leader that is frozen in short spells holds its trials while it runs, so it never lost one. On 60 machines, one whose host took 27% of its time doubled the median commit.
Each validator now averages how late its regular timer runs, and adds sixteen times that to its score (`da97ed1`). We reasoned that factor and did not tune it. The leader's broadcasts also get at most half a core, where they had a whole one.

We stopped and resumed the leader of 24 for 27% of the time, on a quiet machine of 32 virtual cores at 1,000 transactions a second. Each case ran once for 10 s, and the figures include the time before any handover.

| Spells of | Intake to receipt, mean: before | After | Submission to commit, p99: before | After |
| --- | --- | --- | --- | --- |
| None | 11.3 ms | 11.4 | 47 ms | 52 |
| 10 ms | 16.3 | 16.3, with a handover | 59 | 70 |
| 30 ms | 20.1 | 14.2, with a handover | 87 | 60 |

So it helps with long spells, and showed no gain with short ones in so brief a run. On 60 machines of one core it replaced a leader within 4 s, but there [leading itself was the cause](couriers.md#on-sixty-machines-of-one-core), and the successor rightly stayed.

## What is left

A wallet group never uses the short timeout, since its new leader has to prove again.
