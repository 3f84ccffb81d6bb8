# CREDIT-2: money that never came repaid a loan

**Fixed. Found by** the testers of banks' files and of outside formats, on release 0.7.

**How it showed.** Four kinds of credit were booked as paybacks: a payout that came back, a credit that its own file reversed, a wire from the same account number at another bank, and an entry of 9,000.00 that listed one transfer of 1,000.00.

**Cause.** The reader dropped what it did not know: a bank's own code for a return, `TxId`, routing numbers and a lone transaction's amount. A reversal counted only in the same file, and only with certain ids.

**Fix.** The reader reports all of those beside the stored movement, in `ListedMovement`.

- A credit waits as `returned` for a word or code of a return, or an order's id. With no sign at all, it waits if it is just the payout of a loan that owes more and was wired within a week, or whose order the bank has rejected or returned.
- A debit that is no order's leaves traces, so it stops its credit from any file. A reversal needs a shared id or the same sum. Any other debit needs a like sum, and a shared id or the payer's account.
- If a statement names the payer's bank, it must be in a way that the agreed account has too.
- An entry that is more than its only transaction is a `lump`.

**Cost.** A borrower who writes "return" in a true payback makes it wait. So does a reversal of the same sum within a week, until a clerk dismisses it. An account that has only a routing number needs its BIC as well if statements give only that.

**What is left.** A return with no id, word or code, of a loan that owes just its principal, reads exactly like its repayment, and is booked.

**Tests.** `CreditsModel`, and in `DoubtfulCredits` the stories from `WhatMayBeAReturnWaits` to `TheSameNumberAtAnotherBankIsAStrangers`.

**What is still open** shows in `OpenBugOfCredits.APayoutThatComesBackUnmarkedRepaysNoLoan`, which is expected to fail.
