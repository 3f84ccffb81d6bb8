# CREDIT-9: strangers' entries held a credit

**Fixed.** **Found by** the tester of the hub's fixes. The fix of [CREDIT-1](CREDIT-1-one-wire-was-booked-twice.md) caused it, and release 0.7 behaves rightly.

**Steps.** Read a statement with 1,000 salaries of about 1,500.00, and then one with a borrower's credit of 1,500.00. The credit waited as `reversal`, and its reason named a salary. With 999 salaries it was booked.

**Cause.** The traces of like sums lay together, whoever the party was. A search gave up at its 1,000th miss, and reported that trace as a match. Other borrowers' credits counted too, as did their paybacks when a clerk typed one in.

**Fix.** The traces of sums are filed by party: by the end of the account's number, since a file may shorten it, and for clerks by the borrower. A reversal is filed by its exact sum and its day. Any other debit with no party leaves only its ids. A search that still gives up says so, and names no entry.

We did not just lift the limit, or stop counting strangers. Either would let a statement of 20,000 like sums take quadratic time.

**Cost.** One more row for each credit, by which a credit with no payer finds it, and five searches for a sum in place of two. In one run of `bench/hub/statements.py` beside release 0.7, on 32 shared cores at a load of about 130, 20,000 credits took 8.7 s against 4.8 s. That is 1.8 times as long, where [the earlier runs](CREDIT-1-which-credits-wait.md#time) had about 1.6. The target is 10 s, and no quiet machine has timed it.

**Tests.** `CreditTraces.StrangersEntriesOfALikeSumHoldNoCredit` and `ACreditWithTooManyToCompareSaysSoAndNamesNone` failed before. `APayersAccountMayBeShortenedOrLeftOut` guards the filing. No test has 1,000 other borrowers' paybacks beside a typed one.
