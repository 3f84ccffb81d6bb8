# Losing a site

**Decision:** the relay finds lost validators for all its wallets, and wallets allow for distance
before they call a wait overload.

## The problem

With three sites 80 ms apart, losing the leader's site and its relays gave a p99 of 3.1 s for 10 s and a
maximum of 6.4 s, though commits paused for only 0.5 s. [A model of the link](failover-and-hedging.md#a-lost-site-with-two-relays)
had already been mended once, to little effect on real machines, and we had guessed at the feed.

## What the trace showed

Commit 4497412 followed a trace on real machines. **The trace and the runs around it were lost before
they were written down.** This table is from the commit's message and code, so we know neither each
cause's share nor what else was tried.

| Cause | Change |
| --- | --- |
| Each of thousands of wallets found each lost validator by waiting for it | The relay tries a bare connection to every validator three times a second, and fails calls to a silent one at once, those under way too |
| The relay's checks for the feed must outlast an election, so it went on asking lost validators for seals | It draws among those that pass the quick check |
| A wallet pinged its relay only once a call was overdue | A call to a quiet relay goes with a ping |
| A commit that waited for an election across sites counted as late, so wallets cut their limit and stopped hedging just when they had to move | The wait that counts as late grows with the quickest Confirm |
| A commit that crossed between sites three times looked like a queue, so wallets gathered requests for longer | The usual wait grows with the quickest commit |
| An old Confirm counted as the oldest call, so no record probed a stall | Only records count |
| A stuck request for a known seal was hedged once, perhaps into the same site | It goes to the other sources in turn |
| A relay's connection that outlived the outage stalled until its next retransmission | Silent connections are closed |

So the feed was one cause among several, and most were wallets slowing themselves down.

## Measured afterwards

Each site had a third of the validators, two relays and a driver. One site's validators and relays were
cut off silently, the leader among them. Its driver stayed up, so a third of the wallets also lost their near relays.
Figures are the p99 from entry to answer in the worst 10 s around the event, in seconds, at 2,000 requests a second.

| Version | Validators | Longest time without a commit | Loss | Return |
| --- | --- | --- | --- | --- |
| 7b97912 | 21 | 0.56, 0.55, 0.63 | 1.88, 1.91, 1.92 | 1.38, 1.34, 1.35 |
| With the [quicker election](slow-leader.md#not-waiting-to-see) | 21 | 0.26 | 1.81 | 1.36 |
| 63af836, with the link's changes too | 60 | 0.29, 0.26, 0.28 | 1.62, 1.63, 1.71 | 1.52, 1.37, 1.57 |

In two of the first three runs the longest wait was 3.6 and 3.7 s. Those played another seed's traffic on the first one's
opening balances, and had waits of 3 to 3.6 s in calm spells too. We take them for merges of notes. With matching
balances the longest was 2.5 s, and 2.2 s among 60.

Halving the pause in commits took only 0.1 s off the p99. By our reading, what is left is the 0.3 to 0.6 s that a relay
takes to find a lost validator. A shorter check would also drop validators that are merely far away.
While the site is away, the wallets that lost their relays have a p99 of about 1.4 s, since each call then crosses between sites once more.

## A crash that only real clocks could show

One driver of about a hundred died of a segmentation fault in a calm minute. Relays were sorted by a rank that read the
clock, so a ping that became late during the sort broke its order, and the sort ran off the end of the list.
Release 0.1 has the same fault. No simulation could find it, since virtual time stands still within a task.
`routes_test.cpp` has a clock that does not.
