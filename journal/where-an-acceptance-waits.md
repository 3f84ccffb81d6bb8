# Where an acceptance waits

**The problem.** [At full size](rehearsal-at-full-size.md), certified acceptances had a p99 of 1.78 to 1.92 s in four regions and 4.38 s in Virginia, against a target of 1.8. A draw there had 1.36 to 1.42. That run did not split an acceptance into phases.

## On one machine

We stamped each seal at every step from its proposal to a bank's books. This is one run of 25 s, with 15 validators in five regions, the leader in Frankfurt, ten banks, and 400 requests a second of which 5% were payments. The machine was busy, but only 0.4% of the packets were over 1 ms late. The figures are medians in ms since the proposal, and each p99 was within about 20 ms of its median, except at replay in Asia.

| | Frankfurt | Singapore | Hong Kong | Dubai | Virginia |
| --- | --- | --- | --- | --- | --- |
| A validator has replayed the seal | 106 | 127 to 175 | 143 | 132 | 60 |
| It has synced and signed it | 110 | 130 to 178 | 146 | 135 | 64 |
| It has the certificate | 118 | 202 | 217 | 179 | 166 |
| A relay has both files | 121 | 207 | 221 | 185 | 171 |
| A bank has applied it | 129 | 213 | 229 | 189 | 177 |
| Acceptances' median and p99, in s | 1.26, 1.52 | 1.51, 1.54 | 1.52, 1.54 | 1.51, 1.53 | 1.26, 1.52 |

An acceptance waited 0, 50 and 158 ms for its proof to start, at the median, the 90% and the 99%. So nothing in the product's own path is far from its floor: Hong Kong has the certificate 21 ms after a round trip to Frankfurt.

**An acceptance's wait is a whole number of seals,** since it begins when a bank reads one seal and ends when it reads another. It takes six, which is 1.5 s, if reading, starting the proof and reaching the leader together take under 500 ms. From Hong Kong they take about 355 at best. About 145 ms more therefore makes it seven, which is 1.75 s, and then 50 ms of spread in a bank's reading is enough to miss the target.

That fits the run at full size, where Frankfurt had 1.78 and Asia 1.92. There up to 35 banks shared four cores. By [an earlier run's CPU figures](where-the-time-goes.md), each needs about 9 ms for a seal, and all get it in the same instant. So the last waits some 80 ms that a bank with a machine of its own would not. This is an inference, and [it explains only a part](#at-full-size).

## Virginia's 4.38 s

We replayed 45 s of that peak from the same seed, with only its two busiest banks and their borrowers. The busiest sends 12.5 transactions a second, and one of its lines has 2.2 payments a second. Acceptances had a p99 of 1.52 s, so neither the window of keys nor a bank's cores or notes explain it.
All of Virginia's banks were on one machine. A stall of 3 s there would be 4% of its peak's acceptances, but too few of its requests to move their p99. That run cannot show it, but a later one had the same pattern with a known cause, as below.

## At full size

[The run of seed 9402](an-hour-on-three-continents.md#the-two-shorter-runs) was the first with phases for acceptances. These are its median and p99 in ms, over the whole run, which includes its degraded links. Other tenants took much of its machines.

| | Frankfurt | Singapore | Hong Kong | Dubai | Virginia |
| --- | --- | --- | --- | --- | --- |
| Until the proof starts | 1, 56 | 1, 81 | 1, 52 | 1, 152 | 1, 75 |
| From its end until it is sent | 2, 248 | 142, 821 | 11, 353 | 1, 177 | 1, 1234 |
| From the seal's date until the bank has read it | 425, 780 | 653, 1140 | 505, 783 | 375, 641 | 367, 1627 |
| That on one machine, with 15 validators | 198, 236 | 280, 350 | 301, 412 | 252, 333 | 238, 265 |

**So the time goes in getting a seal to a bank,** which at full size takes 120 to 370 ms longer at the median, and has a long tail. A late feed probably explains the second row too, since an acceptance leaves only once its wallet has read up to a confirmed position.
That is more than the 80 ms which we put down to banks that share a machine. The run does not say how the rest divides among validators, relays and banks, and that is the next thing to measure. In Virginia the banks' one machine lost most of its cores for 80 s, and its acceptances then waited up to 56 s.

## What we did not build

| Option | Would gain | Why not |
| --- | --- | --- |
| Send signatures straight to every validator that has readers | By the table, at most about 25 ms in Asia | 60 times the messages |
| Poll for a seal's detail file beside its scan file | 3 ms here, and more on a shared machine | A late poll is hedged, and this is the large file |
| Start a bank's proofs without the gap of 50 ms | 50 ms for a tenth of acceptances | The gap is 20 ms at a quiet wallet already. At a busy one it saves notes, and hides from a relay whether a transaction waited for another |
| Seal more often | Half of what the gap is shortened by | The window of roots and every wallet's feed are sized by it |
| Answer on a majority's signed receipts, without a seal | About 300 ms | It is a second kind of certificate, which every reader and the recovery would have to know |

The benchmark's report now splits each region's acceptances into phases, with each phase's mean among the slowest hundredth.
In [the two shorter runs at full size](an-hour-on-three-continents.md#the-two-shorter-runs), other tenants and the faults dominated that table, so it neither confirms nor refutes the inference about banks that share a machine.
