# A review of loans, hosting and many requests in a call

The three features had their own tests, and nobody had yet used them from the manual alone. This review did, without having written them.

## Method

One local cluster ran under libfaketime, and was restarted on days 25, 130 and 365. A bank and its borrowers went through terms, instalments, wires, each correction, approvals and repeated calls,
and two wallets were then rebuilt from their seeds. On a second cluster, Chromium took a firm from its link to a draw, a lost password, a second host and a new key.
A list of firms was tried in 46 forms and a file of due dates in 67, all of them CSV. The figures for 10,000 wallets and a million loans, certificates and the package were not tried again.

## What held

Closed reports were the same after later corrections, and after the rebuild, apart from clerks' names. The interest that was checked by hand was right. Neither another bank nor another borrower could see a loan, and that bank could not name it.
Truncated, revoked and replaced links were refused. `POST /v1/requests/many` answered repeats, conflicts, look-alikes and bad items in one call as single calls would, and refused 1,001 requests.

## What did not

| Find | Cause | Now |
| --- | --- | --- |
| **A returned or cancelled invoice was drawn twice** when it was tried again, if any other invoice had been financed, or a payback reversed, in between | All that a transaction yields was taken to come after all that it spends. So the next pair's payment seemed to spend the returned cash. Tests missed it because their party holds 300.00 of spare cash, and the reference model had the same rule | A draw for a payment or a refund of its own transaction comes first. The model demands that too |
| **The same `wired` payback at two copies** committed once, but the loser answered `conflict`. The [promise check](promise-check.md) found this one | Each copy split the wire by its own books, and the splits were compared | A call that lost is read again, as if it had been sent again. Marking wires in the request would have changed the format |
| So did a file's `pay-wired` row, as a test confirmed | The saved row had only this copy's split | An import saves which rows were wires, and those take the winner's split. Comparing every payback by its sum would have hidden real conflicts |
| One clerk booked 1.00 with 90,000.00 of interest, where approval began at 500.00 | Only the principal counted | The whole wire counts |
| A payback dated before its loan, as by a wrong year, forgave the interest on that part | Only the distance from today was checked | It is refused |
| A payback that named a cancelled loan by its id went to another loan, and an extension of one committed | The books must take these, since a later correction can make any request such a one | A new request is refused, and a repeat keeps its answer |
| `loans --until` a future day printed today's figures without a word | Only the JSON said so | The commands warn, unless they print CSV |
| A list of firms was refused for a title, a column such as Country, or the heading Company Name. It named one bad row at a time. `Loom, Inc` unquoted invited "Loom" | It knew three exact headings | It reads those, names up to 50 bad rows, and refuses the cut name |

Four smaller finds were in the host. `host members` never showed `voting`. The manual's steps for leaving ended before the new seed was in use. A recovery code with a capital letter was refused.
A firm's audit trail began by saying that the operator had given it credentials.

## The pause of a correction

A correction booked every later loan of its line again. A loan on which nothing was paid or set off cannot change unless a payback now reaches it, so those stay as they are.
These are milliseconds of CPU for one cancellation before 43,000 later loans, three runs each, on a store in memory and a loaded machine. The 1.4 s on a real store was not measured again.

| Later loans that a payback names | Before | After |
| --- | --- | --- |
| None | 255–319 | 155–161 |
| One in eight | 312–393 | 213–248 |
| All | 391–484 | 461–498 |

So the pause is shorter only where many loans are still unpaid, and it is not gone.
The rest is reading the line's postings and booking its later paybacks again. Paybacks that name no loan really do all move, so only working in slices would bound the pause.

## Left as it is

- A due date in the past is taken, and the loan is overdue from its first day. Overdue invoices are financed, the bank sees the date before it accepts, and `extend` mends a slip.
- An acceptance can be cancelled after a payback has named it, if other loans cover that payback, which then moves to them. A file may reverse and cancel in two rows, so this cannot be refused on entry.
