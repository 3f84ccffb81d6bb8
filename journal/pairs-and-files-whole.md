# A pair is one record, and a file is entered whole

## The problem

A draw-and-pay was two requests with two approvals, tied by three tables. A page could show half of one, and approving that half drew with no payment.
A long file was fed to the wallet 6,000 rows at a time, so a row could be pending to its clerk and unknown to the wallet. Four classes kept a file's counts.

## Pairs

One saved record has both halves, and only the first is listed. Both keep their request keys, or another copy could pay the reference again.
The ledger holds them side by side in one transaction, and the planner never puts a plain draw and a plain payment of one reference and amount together. So the seed restores exactly the pairs.

The relation lets no payment be called frozen. So the draw carries the reason, the payment is written as withdrawn, and a wallet reads it with its draw's outcome. No format changed.
If another copy uses one half's reference, the other half is withdrawn. It goes on alone only if that copy committed the very same request.

We first put `pair` into entries of history. That cost a look-up for each entry, and the fault runs showed that an entry then changed over time. It stays in `for_you`.

### Trying a returned pair again

Cash has no names, so the wallet must decide whether the returned cash is still there.

| Option | Why not |
| --- | --- |
| Always pay alone, as before | It spent another invoice's payback |
| Always draw afresh | The usual case would draw twice, and need twice the room |
| Draw afresh only after a repayment of the same reference | A repayment may have any reference |
| Refuse once any cash has been spent since | A busy exporter could never try again |

The wallet keeps each returned amount until a request of its reference spends cash, or until the cash falls below their sum. Doubt falls on the side of drawing afresh, since spare cash can be repaid.
The judge checks again when the payment's turn comes, which may be days after its entry.

## Paybacks

A payback is refused beyond the line's `paid_out`. That is a rule of the judge and not of the desk, since an acceptance above it in its file may be what covers it.
The ledger has only a code for the reason, so the message gives the figure as it is when the clerk asks.

## Files

An upload now makes a record for each row before it is answered. The sketch had an index on disk that the judge would read. Records were simpler, since every look-up, repeat and approval already works on them, and held rows were in memory before.
The price is memory while a long file is open: 200,000 rows took the wallet to 178 MB, and their upload 18 s on a busy machine. Rows have a limit of their own, so that they keep no single request out. A restored wallet carries on with all the rows that its backup has, as it does with single requests.

Those 18 s did not hold for all files. With random references of 36 characters the answer took 151 to 163 s on a busy machine, where release 0.4 took 8.
Each such row misses the store's cache three times, and decrypting those pages was over half of the loop's work. A long job then rests for twice as long as it worked.
So an upload is now answered once 16,384 requests are entered, and counts the rest as pending. That took 11 to 13 s, and 4.5 s with consecutive references, in one run each on a quieter machine. The rows are entered no faster.
Later files wait behind it, as after a restart, or an extract could enter its last row first. A limit of 5 s in place of the count could not be tested on virtual time. A larger cache has not been measured.

A row whose request is open already gets a *seat*: a rank in its own file, saved in that request's record. The judge treats a seat like a row that awaits approval. A seat is always later than its request, so files whose orders disagree cannot wait for each other.
A retry takes seats for the open rows of its origin, in that file's order.

No count is saved. One class looks rows up, and keeps those that can still change. A bit for each row that has committed for good spares that look-up after a restart.

The sketch also gave results a column that names their upload. With whole entry, a result's rows are all known by their references, so the column would have told nothing.
A result whose stop was resumed is taken, and the import counts that line as switched back.

## Size

| Lines, without tests | Before | After |
| --- | --- | --- |
| The pool's wallet | 6,203 | 4,924 |
| Imports | 2,744 | 2,457 |
