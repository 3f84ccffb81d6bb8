# CREDIT-11: a return less a charge repaid its loan

**Fixed.** **Found by** the tester of the hub's fixes. Release 0.7 has it too.

**Steps.** Have the hub wire 10,000.00 for a loan with interest. Two days later, read an unmarked credit of 9,975.00 that names the invoice and has an `InstdAmt` of 10,000.00. It was booked as a payback. A credit of 10,000.00 waited.

**Cause.** The check for a payout that comes back ran only if the credit was exactly the principal.

**Fix.** It also runs if the file says that the principal was sent, or if the credit falls short of it by at most 2% and 100.00. A credit of just what the loan owes is still booked, unless the bank has rejected or returned the order.

**Cost.** A true part payment of nearly the whole principal waits, in the week after the payout.

**What is left.** As in [CREDIT-2](CREDIT-2-money-that-never-came-repaid-a-loan.md), an unmarked return is booked if its loan owes just its principal, or after a week. So is one that has lost a larger charge, if the file does not say what was sent.

**Tests.** `ReturnedPayouts.WaitThoughAChargeWasTaken` failed before. `AreNotWhatALoanStillOwes` guards the other side.
