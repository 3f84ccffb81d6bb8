# EPOCH-11: an acceptance between banks is not made again after a recovery

**Fixed.** Found by the tester of the fix for EPOCH-10. The case passes on the code from before that fix's batch.

**How it shows.** A recovery loses a loan between two banks, a draw-and-pay that names it with `loan`, and that payment's acceptance. The loan and the payment come back. The acceptance is withdrawn and not made again, so the payment awaits an answer and the loan shows 500.00 where it showed 300.00.
A clerk can accept it by hand, and `wire.by` is then `unknown`. A payment that names no loan comes back whole.

**Cause.** To carry its mark, a pair's payment is now restated, which rightly gives it the loan's new id. The payee's `Arrivals::on_arrived` compares that with the old details, and takes the payment for a changed one.

**Fix.** Before it compares them, the payee gives the payment its old loan id back, if both ids name one loan. That loan was the payee's own payment, which `Arrivals` does not follow. So `Engine::with_old_ids` finds the old id among the losses, and compares the references.

**Test.** `bug_EPOCH_11_*`, which was expected to fail until this fix.

**The tester of the fix** only read it. Its test asserts the same without its mark, and waits up to 120 s where it waited 15 s for the failure.
