# ORDER-7: a waived loan was wired

**Found by** the tester of the hub's fixes. Release 0.7 does not have it.

**Steps.** Accept a payment of 9,000 from a borrower that has no account, so that its order waits. Waive the whole loan. Agree on an account, and have the hub take a file. The file had the 9,000, which nobody owed or had paid for.

**Cause.** The fix of [ORDER-5](ORDER-5-a-payment-was-never-wired.md) let a repaid loan be paid out, and held back only one that was written off. But `how_closed` called every loan with nothing outstanding "repaid", and a waiver is booked as a payback.

**Fix.** A closed loan of which any principal was waived counts as given up, like one that is written off. Its order becomes `rejected`, and goes once two people send it again. A clerk is also told that it was closed with a waiver, and not that it was repaid.

**Cost.** A loan that is repaid but for a waived cent, before its payout, needs an administrator.
A loan that still owes something is paid out whole, as in 0.7 and as after a partial write-off. So is one of which only interest or a fee was waived.

**Tests.** `hub/forgiven_loans_test.cpp`. Both stories fail without the fix.
