# Refusals beside grants

## The problem

A proof takes a second. At a full limit almost every transaction refuses a draw that a little more room would cover, so a grant or two each second dropped nearly every proof. [Clerks starved](bugs/ANSWER-12-clerks-starved-at-a-full-limit.md).
The first guess was that only the busiest clerks' demotion to rows was to blame. Without that demotion the longest wait fell from 40 s to 17 s, so it was half of the story.

## The design

A refusal must be explained by running the requests in some order that respects real time, and must have been true at some place in the ledger since its entry, less what its own transaction takes.
Neither needs it to be true when it is sent. A grant that commits after a request was entered may count as coming after it, and after all that was admitted before it.

So once the wallet has read all that had committed when a transaction's requests came, it notes the balance that they were judged on, and from then on the lowest in any seal.
Later gains do not drop the proof if that lowest balance makes its refusals true. Another copy's transaction, or the loss of an earlier one, ends this.
It holds only for refusals that a dropped proof has already delayed, so a lone draw still gets a grant that comes during its proof.

## The numbers

Each is the longest wait in seconds from `planning_bench`, on virtual time, in one run. "Found" is the tester's traffic. The others are a minute at 150 requests a second, of which 60% are draws, with grants as large as a draw.

| Design | Found | 1 grant a second | 4 grants a second |
| --- | --- | --- | --- |
| Release 0.5 | 40.3 | 62.3 | 74.5 |
| No demotion of busy clerks | 17.3 | not run | not run |
| Bringing rows forward, and ignoring gains if some seal was within the transaction's own bounds | 4.9 | 17.0 | 45.3 |
| Counting what the transaction takes, as the checks do | 5.1 | 12.9 | 18.3 |
| **For every request that was open at a drop, and not only those in the dropped proofs** | 4.3 | 7.1 | 11.8 |

Over five minutes the last design had 9.5 s and 16.2 s. The test of this traffic has one grant a second. With four it had 11 to 12 s, against its limit of 10.

## Grants that each cover a draw

A grant stays unspent for a turnaround. If each gets a transaction at once, the ledger always has room for a waiting draw.
So a second try starts only if its refusals are true of the newest seal, less what it takes itself, or if no transaction in flight would make them so.

These are the longest waits in seconds, in one run of two minutes of the planner's rehearsal. "Equal" is 25 draws a second, each as large as a grant. "Mixed" is the traffic above.

| Grants a second | Equal, before | **Equal, waiting** | Equal, looser rule | Mixed, before | **Mixed, waiting** | Mixed, looser rule |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 32 | 5 | 3 | 6 | 7 | 6 |
| 2 | 112 | 5 | 4 | 10 | 11 | 10 |
| 3.3 | 105 | 6 | 3 | 14 | 15 | 13 |
| 5 | 98 | 98 | 3 | 18 | 15 | 14 |
| 10 | 74 | 74 | 3 | 18 | 19 | 15 |
| 20 | 26 | 26 | 3 | 35 | 34 | 15 |

Waiting only from the third try on gave 9 to 10 s in place of 5 to 6.

## What is left

A transaction spends six notes, so from about five such grants a second it cannot take all that a turnaround brings. The draws then commit in their order as the grants come, and their queue can grow.

No planner can end this at every rate while a refusal must be true of the ledger, less what its own transaction takes. With `g` grants a second and a turnaround of `L` seconds, at least `g × L` are unspent at every moment.
A transaction that refuses a draw must therefore commit that many others, and it holds 64 requests. Merging the notes first doubles `L`, so it could help only up to about 14 grants a second, and would end at most 25 requests a second. That was not built.

[The looser rule](refusals-beside-grants-looser.patch) ends the wait at every rate, and is less code. It also counts what the earlier transactions take, so its refusals are still those of running the requests one by one in real time.
But it refuses draws that the balance on the ledger has covered ever since their entry, which the manual promises never to do. A weaker promise is no fix, so it was not chosen.

Two ways round the bound were considered, and not built. Answering `busy` once the queue is long only moves the wait to the door. Having banks pause their grants to one borrower works only if all of its banks pause at once, and a relay could see those pauses.
