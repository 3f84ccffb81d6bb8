# CREDIT-10: a batch that was reversed whole was booked

**Fixed.** **Found by** the tester of the hub's fixes. Release 0.7 has it too.

**Steps.** Read a statement with a credit of 5,000.00 that lists transfers of 2,000.00 and 3,000.00, and a reversal of 5,000.00 with the same reference and no details. Both transfers repaid their loans. If the reversal listed them too, both waited.

**Cause.** A transfer looked for debits by its entry's sum, but then demanded its own amount of what it found. And its reference is `B1 #1`, which is not the reversal's `B1`.

**Fix.** A transfer is compared with debits by its entry's reference and sum as well as its own. The same holds for the transfers of a debit, so a credit that is taken back in parts waits too. The reader now reports the entry's sum even if that has no reference.

**Cost.** A reversal of one transfer under its entry's reference makes all of that entry's transfers wait.

**Tests.** `CreditTraces.ABatchThatIsTakenBackAsOneSumIsNotBooked` and `ACreditThatIsTakenBackInPartsIsNotBooked` failed before.
