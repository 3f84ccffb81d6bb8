# EPOCH-10: a lost loan is judged by a later day

**Fixed.** Found by the tester of the operator's tools. The entry of EPOCH-2 had named this case as not tried.

**How it showed.** On a line's last day a firm draws and pays 1,000.00, the bank accepts, and its clerk is told to wire. A recovery loses all of it, and both confirm after the line's midnight. The draw-and-pay is then refused, so neither side has a loan for the money that was wired. The bank's acceptance, and a payback of 400.00, stay pending.
On a line with a tenor the loan comes back, but is due a day later than was agreed. With no midnight in between, both come back as they were.

**Cause.** `Engine::backdate` in `engine_replay.cpp` keeps the day only of an acceptance or a payback. A payment is held against the expiry, and gets its due date, by the day of its new seal.

**Fix.** A payment that is asked again [says so](../marking-a-payment-that-is-asked-again.md), and is not held against the expiry. If the day has changed, it states the due date that the tenor had given it. A payback between banks takes its day from its acceptance, which was already backdated. That was read, and not run.

**Cost.** A marked payment that comes after the expiry has `wire.by` `unknown`, even if it had not been accepted.

**Tests.** `bug_EPOCH_10_*` and `ALoanFromALinesLastDayComesBackWithItsDueDateDaysLater`. Both were seen to fail without the mark.

**The tester of the fix** found that the mark spoiled receipts and extracts, which [EPOCH-3](EPOCH-3-wired-twice-and-refusals-that-committed.md) describes. The test of this row asserts the same as before, with a longer wait.
