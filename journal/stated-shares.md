# A payback states its shares

**The problem.** In release 0.6 a payback said only how much principal, interest and fees it had. Bank and borrower each worked out which loans it paid, by the same *waterfall*. That had three costs.

- Both sides had to repeat each other's rules in every release. BOOK-15, BOOK-20 and BOOK-35 came from that.
- The result depended on the order of the ledger, so a line's bookings had to commit one at a time.
- Each payback read and wrote its loan with all its past instalments, so planning grew with them.

## What was built

From format 4 a payback lists its loans, with the fee, interest and principal of each. Only the bank chooses, and booking is addition. The last loan takes the rest, so a payback of one loan costs only that loan's id.

Shares may take at most 40 bytes, and the message must fit a scan row, since a borrower that reads no attachments must still get it. A wire that pays more loans than that states none. It takes [the whole window](a-window-of-keys.md), and both sides book it by the waterfall.
The waterfall is frozen in `loans/waterfall.cpp`. It also books the paybacks of formats 1 to 3, so a book of 0.6 keeps its figures.

A loan's row now keeps at most eight instalments. Older ones are filed in a table of their own, and the row has their sums by value date, which is all that interest depends on. Reports of a past time and corrections read the filed ones.
So the work for one wire depends on how many days a loan has had paybacks, and not on how many it has had. `past_paybacks` times it on one loan whose paybacks came over 90 days, on a busy machine:

| Paybacks before it | 100 | 1,000 | 10,000 | 100,000 |
| --- | --- | --- | --- | --- |
| Planning, in µs | 35 | 18 | 26 | 27 |
| Planning and booking | 42 | 29 | 36 | 39 |

## Why a correction states no moves

The plan was that a correction lists how each later payback moves. That was not built. A correction takes the whole window, and both sides book the later paybacks again by the waterfall, which gives the result that the manual has always described.

| A list of moves | Why that is worse |
| --- | --- |
| Has no bound. Reversing an old wire on a busy line moves thousands of paybacks | It needs many transactions, since each has one size |
| Is then not atomic | Between two of them the books are neither the old ones nor the new, and every report, restore and recovery would need a state for that |
| Takes as many transactions as the correction is large | A relay would see that size |

A reversal states only one number, which is [how far back to begin](bugs/BOOK-43-a-reversal-missed-a-payback-that-overtook.md).

The price is that the two sides still share one rule. It can never change, so a new rule for choosing loans must be stated in shares.

## Servicing

Credits and waivers are paybacks with a *cause*. So they share the payback's split, its reversal, its approvals, its repeats, its disclosures and its replay after a recovery, and only the journal's accounts differ. Five new operations would have needed each of those five times.

| Decision | Why |
| --- | --- |
| A surplus is held only if the clerk asks | Programs rely on the refusal of a wire that is too large, and a slip of a digit should not become a credit |
| A held wire that names loans pays no others | The borrower said what the money is for |
| A waiver names its loans, and is refused if they owe less | The bank forgave that loan, and no other, so [no correction moves it](bugs/BOOK-50-another-loans-cancellation-moves-a-waiver.md) |
| A named write-off is for the whole loan | A part of a loan would need a rule for which part a payback recovers |
| A repricing is a new operation, and reaches the loans that are open at its place in the ledger | Both sides can tell those without a list. It reads each of them in one task, which is slow on a line with very many |
| An opened loan is an acceptance of the borrower's own payment | The borrower must agree to the debt, and the pool must count it |

If a lower rate brings a charge below what was waived of it, the rest lapses. At first it counted against the principal, which was [BOOK-44](bugs/BOOK-44-a-waiver-became-a-credit.md).

## What went wrong

- [BOOK-39](bugs/BOOK-39-the-export-of-payments-aborted-a-wallet.md): the export of payments read a loan's past without its filed instalments, and stopped the wallet.
- The simulator compared repeats byte by byte, took a payback's shares for a difference, and reported conflicts that no client had got. It now compares as the wallet does.

## Checks

`servicing_test.cpp` has each kind at both sides, in the journal, with a second clerk and in a file. `tests/api/servicing_test.py` and `tests/browser/servicing_page_test.py` enter each on real processes.
`loan_sim --servicing` holds two copies and the borrower to the model, with restarts and restores from the seed. With `--recovery` it then loses the ledger's end, and holds all three to the model again. `recovery_sim --servicing` also compares every request and duty across a recovery.
`pledger_sim --loans` and the promise check service loans under faults, each with arithmetic of its own.

The fixture `open-wires/0.6` is a loan book that release 0.6 wrote, with wires that are pending or await approval. It also has the figures that 0.6 gets when it finishes them and reverses an old wire. This release gets the same, with the switch to format 4 in between. The receipts and the extract that 0.6 made of that book still check afterwards.
Interest across repricings, instalments and a late margin agrees with QuantLib 1.29 to the cent, on 80 days of two loans.
