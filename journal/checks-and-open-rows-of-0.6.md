# The checks of 0.6, and the rows that nobody has tried yet

## CHECK-1: tests that are expected to fail

Release 0.5 had no such mark, and several of its tests required the faulty behaviour. A review of the project's records found that.
[The marks](../docs/developers/testing.md) are back, those tests assert the right behaviour again, and `tests/bugs` has a test for each open row. The README says which remainders of fixed rows still lack one.

A C++ mark fails once its bug is gone, so its test must run alike every time. One of the first did not, and missed its race in 13 runs of 100. Repeat each new one before trusting it.
A test on real processes can always miss a race, so it counts as skipped then.

## Rows with no attempt yet

| Rank | Rows |
| --- | --- |
| 1 | PEER-4 and LAG-2. CHECK-2 is begun: the judge's model has new checks, and loans, profiles, hosts' backups and recoveries have seeded checks. [Restores have a model](which-copy-replaces-which.md#the-model), but the fuzzers keep no state |
| 2 | ANSWER-7, ANSWER-8, ANSWER-9, ANSWER-11, BOOK-9, PAGE-3, PAGE-4, HOST-7, LAG-3, LAG-4, LAG-5, LAG-6, LAG-7, COPY-4, TOOL-2, TOOL-3, TOOL-4, CHECK-3, CHECK-4 and CHECK-5. Other fixes cured parts of HOST-6, HOST-8, EPOCH-7 and EPOCH-8 |
| 3 | ANSWER-10, PAGE-5, CELL-7 and TOOL-5 |

LAG-2 and LAG-3 need one mechanism. Holding a draw for its mail, with no fixed seal for each request, would starve draws as pairs starve now.

## The testers' scripts

At 51865a47, 151 of the 207 scripts of this release's rows passed. Each of the others is of a known issue, apart from these:

- HOST-2's script counts a member's awards as soon as its neighbour's draw commits, which no longer takes a minute. It passes with a wait, and a second reader found the project's test stricter.
- One of BOOK-8's can be staged only before noon UTC.
- Two of EPOCH-8's wait until nothing is pending, and a lost request now waits for the other member's. They passed before EPOCH-2's fix.

Both of ANSWER-9's pass, but its test still shows the bug in a call of many requests.

Of the 163 scripts of earlier bugs, 159 passed at ed7ffaa0, and one more after the repair of TOOL-1. Two expect no question about an unused column, which [CELL-5](bugs/CELL-5-remarks-were-ignored-unasked.md) now asks.
The last approves half of a pair, which [ANSWER-2](bugs/ANSWER-2-approval-covered-an-unseen-payment.md) now refuses.

## A check that was too loose

`clerks_at_work` in `disasters_test.py` took any failure that mentioned `confirm-recovery` for a refusal. The harness adds the logs' tails to each failure, so a clerk's timeout passed too. It now looks only at the command's own output.

## Leads from the testers of the fixes

None of these has been staged.

- With no approval amount and no required figures, an administrator can set the approver aside and turn on `repay-unasked`.
- A file's retry may skip rows that ended as `not_entered`.
- A lost request that is dropped after its day's wait may stop the wallet until someone confirms again.
- `recovery install` takes a 403, which carries no log, as testimony.
- A host's limit on strangers' open calls is shared by all addresses.
- A late acceptance whose cash is spent at once, one between banks, and one that a recovery loses.
