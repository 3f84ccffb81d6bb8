# EPOCH-10: a lost loan is judged by a later day

**Open.** Found by the tester of the operator's tools. The entry of EPOCH-2 had named this case as not tried.

**How it shows.** On a line's last day a firm draws and pays 1,000.00, the bank accepts, and its clerk is told to wire. A recovery loses all of it, and both confirm after the line's midnight. The draw-and-pay is then refused, so neither side has a loan for the money that was wired. The bank's acceptance, and a payback of 400.00, stay pending.
On a line with a tenor the loan comes back, but is due a day later than was agreed. With no midnight in between, both come back as they were.

**Cause.** `Engine::backdate` in `engine_replay.cpp` keeps the day only of an acceptance or a payback. A payment is held against the expiry, and gets its due date, by the day of its new seal.

**Test.** `test_EPOCH_10_a_lost_loan_comes_back_as_it_was_after_midnight` is expected to fail.
