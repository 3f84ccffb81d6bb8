# Messages in the attachment

**The problem.** A bank's messages to an exporter travelled in the scan row, which every full wallet reads. It has 112 bytes for them, or about five paybacks. The attachment in the detail row holds ten times as many, but a full wallet reads no detail files. If it fetched one only when it had found a row, a relay would learn which seal is its own.

## The design

Each transaction that an exporter sends to a bank says whether the exporter *listens*. The last one holds, and both sides read that from the ledger, so copies, restores and recoveries agree. A bank uses the attachment only towards a listener.

| Wallet | Listens |
| --- | --- |
| Hosted | Always. Its host reads every detail file anyway |
| Light | While its line has 64 open loans and payments or more. It fetches whole rows, so an attachment costs it nothing. But it needs all the details of any stretch that it reads in full |
| Full | Never |

A full wallet can follow a light one of the same member, as after a restore. It then reads *every* detail file, whatever the rows hold, until its next payment has said that it stops and the window of valid roots has passed.

A bank could still send an attachment unasked, to have a relay watch who fetches it. So an exporter ignores such an attachment even if it has the row. The money arrives, since the scan row has the sums, and is booked as `UNREAD ATTACHMENT`.

| Option | Verdict |
| --- | --- |
| A larger scan row | Every full wallet would pay for it in every seal |
| A full wallet fetches the detail file when it needs it, among decoys | A bank chooses when that is, so it can repeat the test until the decoys are ruled out |
| A setting at the bank for each borrower | It goes wrong when the borrower changes its wallet, and the seed does not restore it |
| **The borrower says so in its own transactions** | Chosen. It costs no transaction, and only the bank learns it |

Payments' ids are also packed as numbers, so that 40 acceptances of one transaction's payments fit the scan row. Transactions keep one size and shape.

## Checks

`busy_line_test.cpp` counts transactions: 40 paybacks to a borrower that does not listen take seven or more, and 120 to one that does take at most four. It also checks which files a full wallet asks for, with an attachment that it had asked for and with one that it had not.
