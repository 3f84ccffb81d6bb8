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

## What is left

With 20 such grants a second the wait reached 89 s in five minutes. Grants that come faster than a wallet can spend them leave room on the ledger at every moment.
If that room covers a draw, no refusal of it is ever true, and a queue of such draws can only be served as the grants come. We saw just that in the model, with three grants a second that each covered one waiting draw.
Ending that wait would take refusing a draw that the ledger has covered ever since its entry.
