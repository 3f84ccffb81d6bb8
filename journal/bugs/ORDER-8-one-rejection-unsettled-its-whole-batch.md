# ORDER-8: one rejection unsettled its whole batch

**Found by** the tester of the hub's fixes. Release 0.7 does not have it.

**Steps.** Have the hub take four orders in one file. Read a report that rejects one with `NARR` and "Beneficiary account closed", and resolve that one as `not_wired`. The other three now said "If the hub never had that, send it again". Then read a debit of the batch, whose sum lacks the rejected one. All four became `unknown`.

**Cause.** Since the fix of ORDER-3 such a rejection is not plain, and so sets no `Setback`. Nor does `not_wired`. But `drop_rejected` knew an absent transfer only by that. A later `ACSP` for the whole file undid the administrator's finding for the same reason.
The attention `withheld` looked only at its own order, though a report on any order of a file shows that the hub has had it.

**Fix.** `drop_rejected` tries the sum without the plainly rejected transfers. It then also leaves out those that an administrator has ruled out, then those that a report has refused in any way, and last the duplicates. The first sum that fits confirms the rest. What was left out keeps its stage, so an order in doubt still waits for a person.
A file on which a bank has reported is noted as delivered, and its orders get no such attention. If the hub asks for it again and is told `undone`, they still become `unknown`.

**What we weighed.** A search of all subsets of the doubtful transfers would explain more sums, but it grows without bound, and would have to guess among equal amounts. So if only some of several unclear refusals were paid, the debit waits as `other_amount`. Resolve the unpaid ones as `not_wired`, and read it again.

**Cost.** One row for each file, and up to four passes over a batch in place of one.

**Tests.** `hub/batch_debits_test.cpp`. Five of its stories fail without the fix, and two guard the sums that must not be explained away.
