# Disclosing a part without the viewing key

**The problem.** A party could prove one request, or hand over its viewing key, which reads its future too.
An auditor of one quarter, or a court in a dispute with one bank, needs something between the two.

| Option | Why not, or why |
| --- | --- |
| A key for each period or counterparty | Tags and boxes are made under one key, and the relation checks that. It would be a new ledger format, and would not cover what is already there |
| One proof that a list is complete | The witness is every row of the period: 2,000 requests a second from all members, each tried under the key. The mock would charge it one second like any proof, which would promise what no real prover could do |
| A folder of receipts | It needs nothing new, but costs a proof for each request and a reading of the ledger for each check. It cannot show what a bank sent: grants, acceptances and returns, which are half of any dealings |
| **A proof for each transaction, of some of its lines** | Chosen. Requests that shared a transaction share a proof, and one reading checks them all |

Only the last was built, and none was timed.

**What had to be got right.** A claim is a subsequence of the transaction's lines, and positions must rise, so
that no entry can be shown twice. The sender is not part of the claim: the witness finds it from the
tags, as a wallet does. The file does not repeat the period or the counterparty that was asked for, since the reader
would take that for a promise that nothing is missing.

**What it costs.** Making one reads the ledger from the genesis, because a wallet stores the rows of its own
transactions and not of those that it received. The limit of 200 transactions comes from the five minutes that the
command line waits for an answer, at a second for each proof. Storing received rows, and proving in the
background, would lift both.

A statement is made in two ways: by its party from the wallet's history, and by its reader from the ledger.
When lines made history list each received request, the reader still added them up, and called an honest
statement false. No test had compared the two after a notice or a shared transaction. Both now read a row with
the same function, and the tests of lines compare them.
