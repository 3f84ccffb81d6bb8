# EPOCH-11: an acceptance between banks is not made again after a recovery

**Open.** Found by the tester of the fix for EPOCH-10. The case passes on the code from before that fix's batch.

**How it shows.** A recovery loses a loan between two banks, a draw-and-pay that names it with `loan`, and that payment's acceptance. The loan and the payment come back. The acceptance is withdrawn and not made again, so the payment awaits an answer and the loan shows 500.00 where it showed 300.00.
A clerk can accept it by hand, and `wire.by` is then `unknown`. A payment that names no loan comes back whole.

**Cause.** This is from reading the code. To carry its mark, a pair's payment is now restated, which rightly gives it the loan's new id. The payee's `Arrivals::on_arrived` compares that with the old details, and takes the payment for a changed one.

**What would fix it.** The payee should put the new ids into the lost details before it compares them. This was not tried.

**Test.** `bug_EPOCH_11_*` is expected to fail.
