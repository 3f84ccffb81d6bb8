# CREDIT-7: a late reversal did not stop its credit

**Fixed.** **Found by** the tester of the hub's fixes. The fix of [CREDIT-2](CREDIT-2-money-that-never-came-repaid-a-loan.md) caused it, and release 0.7 behaves rightly.

**Steps.** Lend 10,000.00. Read one statement that has a credit of 4,000.00 for that invoice and, dated ten days later, its reversal with the same `AcctSvcrRef` and `EndToEndId`. The credit repaid the loan, and only the reversal waited. With seven days between them, both waited.

**Cause.** Release 0.7 ignored dates when it looked for a reversal in the same file. The traces that replaced that were searched only a week around, but for a UETR.

**Fix.** A debit that shares an id counts at any later date, if it is a reversal or has a like sum. An earlier one still counts only for a week, since a payer may use one `EndToEndId` every month, and an old reversal would then hold all its credits.

**Cost.** A credit looks at all later entries that have one of its ids, which matters only for old files of a bank that reuses references.

**Tests.** `CreditTraces.ADebitWithItsIdStopsACreditAtAnyLaterDate` failed before. `AnOldReversalLeavesTheNextCreditWithItsIdAlone` guards the other side.
