# CREDIT-22: a payout that was rejected in words repays its loan

**Open. Found by** the tester of the second fixes. Release 0.7 has it too, and it is a case of [CREDIT-2](CREDIT-2-money-that-never-came-repaid-a-loan.md) in which the wallet has been warned.

**How it showed.** Have the hub wire 10,000.00 for a loan with no interest. Read a report with `RJCT`, `NARR` and "Account closed" for it, which makes the order `unknown`. Read an unmarked credit of 10,000.00 from the borrower's account that names the invoice. It was booked, so the loan owed nothing. With `AC04` in place of `NARR` it waits.

**Promise.** Only what is fully explained is booked unasked. [CREDIT-11](CREDIT-11-a-return-less-a-charge-repaid-its-loan.md) says that such a credit waits if the bank has rejected the order.

**Cause, from reading.** `Credits::check_is_not_the_payout` knows a rejection only by the stage `rejected` or a `Setback`. One that is not plain gives neither, as in [ORDER-8](ORDER-8-one-rejection-unsettled-its-whole-batch.md).

**Possible fix.** Count `Order::was_refused` in `is_in_doubt`.

**Test.** `OpenBugOfReports.APayoutThatWasRejectedInWordsRepaysNoLoan` is expected to fail.
