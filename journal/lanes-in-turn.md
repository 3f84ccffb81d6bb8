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
