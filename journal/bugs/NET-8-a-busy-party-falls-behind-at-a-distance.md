# NET-8: a busy party falls behind at a distance

**Fixed.** Its tests are `faults_across_regions`, `RequestsOpen/TwoOnTheirWay` and `TwoCopies.AStreamOfSmallDraws…`. No answer was wrong.

In 0.6 a clerk's transactions are sent one for each commit, so that they keep their order. Proofs start every 125 ms whatever a commit takes. Between regions a commit takes 240 to 400 ms, so proved transactions queue, each with few requests.

| Where | What we saw |
| --- | --- |
| [Full size](../where-the-time-goes.md) | Dubai's busiest party had a median of 8.8 s and a p99 of 23 s, nearly all of it between the proof and the sending |
| `pledger bench` with `--programs 5 --exporters 100 --rate 150 --seconds 20`, and the leader in Hong Kong | Four programs with 20 requests a second together had a median of 7.9 s, and the longest wait was 23.6 s |
| `scripts/faults tour --regions bench/regions.json --only lose_a_region split_the_regions slow_a_region` | Three requests stayed open for 30 to 37 s with no fault. We infer that the cause is the same, and did not trace them |

## The first fix

Since c2bae431, which fixed ANSWER-7, a clerk's transactions no longer wait for each other's commits. On a quiet machine that took [the p99 of all requests](../where-the-time-goes.md#after-transactions-stopped-waiting-for-each-other) from 18 to 20 s down to 2.1 to 4.8.
These were run again at 1155ba92, once each and on a busy machine.

| Where | What we saw |
| --- | --- |
| The same programs | A median of 1.7 s, a p99 of 2.6 and a longest wait of 3.6. A proved transaction still waited 0.1 to 0.4 s at the median to be sent, and 0.7 to 1.2 s at the 99% |
| The same tour | One file took 56 s with no fault. We did not trace it. Its rows may each have needed the change of the one before, which costs a certified seal |

## The second fix

A transaction that passed its clerk's earlier one waited for a confirmed position, and at a distance that came up to a second after the proof. It no longer does.
The same tour then kept `requests_end_soon` for all 3,750 requests. With loans and regions, the simulator left requests waiting in 7 of 150 seeds before, and in none after. Other changes came between those runs too.

We traced one of those, `--loans --validators 8 --seeds 19` at 61c94345. It was no stall. Two copies of one bank left the storm with 237 requests pending, and committed only about four a second together. The last ended 26 s after the simulator's limit, and every answer was right.

## It was closed too soon

At ed83136d `faults_across_regions` broke `requests_end_soon` again. Two payments of one exporter, of 3,529 requests, waited 32 and 40 s, long after the region had returned.

**The cause was another one: a copy starved.** That exporter has two copies. The record shows that about 50 requests of one copy stood still for 40 s, while the other copy committed about three transactions a second. We first suspected a proof that waited until its root was stale, since 40 s is about two windows of roots.
The first transaction of the queue had a release and payments, so beside a known copy it needed a confirmed position, which takes a second at that distance. We infer that the other copy spent one of its notes in that second, nearly every time. [A knock](BOOK-3-a-busy-copy-starves-another.md) cures that, but only a transaction with a numbered key could cause one, and this had none.

From format 4 on, any transaction that keeps losing its notes now knocks. Its turn lasts until all the requests that were then in transactions have ended, or each of those would have to lose for three seconds too.
`TwoCopies.AStreamOfSmallDraws…` stages this on virtual time. Without the fix its large draw waited 37.5 s, which was until the other copy's stream ended. The fault test has lost its mark.
