# Lanes in turn

## The problem

A lane is one clerk's requests, or one file. Its later request [could commit while the earlier was refused](bugs/ANSWER-7-a-held-payment-takes-a-later-rows-cash.md), if another copy or a cut came between their transactions.

## The options

| Option | Verdict |
| --- | --- |
| Send every lane's transactions in turn | Not built. A transaction has one counterparty, so a program that changes banks would get one request through for each commit, and fall ever further behind |
| Let an only copy send in order, without waiting for commits | Not built. A freeze can still come between the two, and so can a copy that the wallet does not know of |
| **Keep turn until the lane is busy** | Chosen. It needs no knowledge of copies, and a backlog ends the waiting that caused it |

A lane that has had more than 8 requests open lets one be packed ahead of an earlier one, which saves proofs. Beside another copy that takes more than 64. Above 64 its transactions also stop waiting for each other. Both hold until the lane is empty.

At first that went for all of a busy lane's requests. It now goes only for those that could not share a transaction, since they have different counterparties. The others go one transaction for each commit, and those grow fuller as they queue up.
That is 640 requests a second with commits of 100 ms. A program that sends more would fall ever further behind, so once it has 4,096 open, all of its requests may pass. A file has an end, and gets no such exemption.

A row that awaits approval holds no money, so waiting for commits cannot protect it. Refusing it once it is short would decide what no approver has seen. So the rows that would feed it wait for it, but only while another copy is at work, since an approval can take hours.
The wallet takes that to be so for 35 days after it has read a request that another store sent.
The first version took a retried payment from before a restart for one. The model found that with the seed 91004119, as the only failure in 35,000 histories.

## The cost

These are p99 waits in seconds, from one run each of `planning_bench` on the seed 7. The second figure also has that day's changes to the order of paybacks.

| Workload | Commits of 20 ms | Commits of 100 ms |
| --- | --- | --- |
| A busy clerk at a limit | 1.51, then 1.58 | 1.60, then 1.60 |
| `limit` | 1.48, then 1.48 | 1.58, then 1.59 |
| `paybacks`: the paybacks | 1.49, then 1.38 | 1.63, then 3.24 |
| `paybacks`: repayments with their cash | 2.25, then 2.51 | 2.61, then 4.36 |

A file of up to 8 rows can now take a proof for each change of bank.

These are the costs of keeping turn in busy lanes too, in the same way. The workloads `limit` and `paybacks` ran for 30 s.

| Workload | Commits of 20 ms | Commits of 100 ms |
| --- | --- | --- |
| A busy clerk at a limit | 1.60, then 1.74 | 1.65, then 1.62 |
| `limit` | 1.66, then 1.66 | 1.84, then 1.84 |
| `paybacks`: all single requests | 1.42, then 1.47 | 2.78, then 2.84 |
| The last of 10,000 rows, on 32 cores | 6.8, then 6.8 | 7.1, then 18.2 |

Colleagues beside that file first waited 6.3 s in place of 2.2 s, since they shared its transactions. They now get their own while a busy lane's queue up, and wait 2.2 s again. The other figures are from before that change.

## What no design can end

A transaction has one counterparty. So if a lane changes banks at each request, it either takes a proof for each, or some transaction has a later request and lacks an earlier one. The first is a few requests a second.
In the second case, let a freeze come just after that transaction. The earlier draw can no longer commit, and the later one has. No order of sending and no announcement of copies changes that.
After a cut, the earlier request could keep its verdict and commit. But it would draw on room that the wallet knows to be cut, for a payment that goes back, which is worse than its refusal.

For a copy's first request, an announcement alone is not enough, since the feeding row may be on its way for as long as its root lasts. The announcement must also defeat it.
Spending all of the party's notes would do that, and so would a request key that every feeding transaction takes. The first holds up the first request after every restore by two turnarounds or more. The second needs a kind of marker that exporters lack. Neither was built.
The outcome that they would prevent is the one that is right if the other copy's request commits a moment later.
