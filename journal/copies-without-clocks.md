# Two copies, with no clock and no fence

Two faults of copies remained in 0.6. Clocks decided between their stops and resumptions ([ANSWER-33](bugs/ANSWER-33-a-paused-copy-withdraws-a-later-stop.md)), and each could refuse what the other's commit covered ([ANSWER-30](bugs/ANSWER-30-two-copies-refuse-crosswise.md)).

## Stops, resumptions and terms

Three fixes had each made the times of entry more exact, and each had left a clock that could be wrong. So no time is read any more.

- A resumption or terms is taken only on [fresh books](fresh-books.md). Whatever the wallet reads afterwards therefore committed after its entry, and no position needs saving for that.
- Another store's stop or terms withdraws the open requests that would undo it. The line's stamp still defeats one that is on its way.
- A stop is always taken, and never withdrawn. Of a stop and a resumption that are open together at two copies, the stop wins.

| Option | Verdict |
| --- | --- |
| Take a resumption in an outage, and date it by the first position that is confirmed afterwards | A stop from during the outage would count as earlier, and be undone. Not built |
| Terms that commit withdraw all open terms at other copies | Built first. Terms that had waited for approval then withdrew later ones, which is ANSWER-15's second form |
| **Terms carry the position of their entry in their stamp** | Chosen. Open terms stay if they were entered beyond it. On a tie the first to commit wins. A stop may be entered on old books, so its position says nothing |

A copy of 0.6 reads the stamp's value as a time. So in format 3 a stop and terms carry the largest value and a resumption the smallest, and that copy then withdraws what this one would.

The cost is that a resumption or terms gets `catching_up` while the ledger is out of reach, and so does a file that has one. A stop that was entered long before another copy's resumption, and commits after it, leaves the line stopped.

## Refusals

The member has four chains of refusal keys. A transaction that refuses a request for a lack takes the next key of one, and is sent only once that chain's last has a receipt. If the refusal rests on its own transaction, it takes a key of all four.

We first meant to give the key only to refusals that rest on their own transaction. That is not enough. One copy's refusal may be true of the ledger when it is sent, and still be crossed by the other's transaction, so the two must conflict.
Had the next key been sent without waiting, a copy could lose one key and win the next without having read the winner.

The model had always excused these histories. It no longer does in format 4.

| What the keys broke | Fix |
| --- | --- |
| Five refused acceptances took a commit each | Nothing lifts such a refusal, so it takes no key |
| On a starved machine the first proof went stale, and each one behind it was sent, failed and made again in turn | A held proof whose root is stale is made again unsent, and the oldest failed job goes first |
| A copy with a stream of refusals always has its next proof ready | Exporters knock as banks do, for refusal keys and for stamps |

The first version had one chain. Two refusals that are each true of the ledger cannot contradict each other, so they need not conflict. These are p99 waits in seconds from `planning_bench`, on virtual time, in one run each, with commits of 300 ms. With commits of 20 ms no figure changed by more than 0.01.

| One exporter's stream | Release 0.6 | One chain | Eight chains |
| --- | --- | --- | --- |
| 100 a second, all refused | 1.45 | 3.26 | 1.45 |
| Four programs at 20 a second together, 6% refused | 3.80 | 1.83 | 1.90 |
| The same, half refused | 3.30 | 3.34 | 3.19 |
| One program at 450 a second on 32 cores, 6% refused | 35 | 36 | 34 |

The last two rows have another cause. A refused draw holds its amount in escrow until it commits, since it would be judged again if its transaction failed. So its clerk's later requests wait for it, and such a lane still gets one transaction for each commit.
Fixing a refusal once it has been sent would end that. It was not built.

Near a limit the keys cost time. A transaction that takes all has fewer slots for requests, and falls with any earlier one that is dropped. These are the longest waits in seconds of `FullLimit.NoRequestWaitsLongBesideAStreamOfGrants`, over nine seeds.

| Chains | None | 1 | 2 | 3 | **4** | 8 |
| --- | --- | --- | --- | --- | --- | --- |
| Mean | 5.6 | 7.2 | 6.4 | 6.6 | 6.1 | 8.7 |
| Worst | 6.8 | 9.5 | 12.8 | 8.4 | 8.2 | 10.1 |

Eight broke that test's limit of ten. The figures are noisy, and four is the fewest that lets eight cores' refusals overlap with commits of 300 ms.

Format 3 has no key that an exporter can take without showing a false request to a copy of 0.6. So it keeps the rule of 0.6, and ANSWER-30 stays open there until the ledger switches.
