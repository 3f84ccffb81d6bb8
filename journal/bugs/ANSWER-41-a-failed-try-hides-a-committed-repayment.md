# ANSWER-41: a failed try hides a committed repayment

**Fixed in part. Found by** the tester of the clients.

**How it showed.** An invoice came back and was repaid. It was drawn again, and came back again. The second repayment was mistyped and refused, and from then on the first one read `refused` with the mistyped amount. Its repeat got 409 `conflict`. A preview of its file said "1 in conflict", while the import said "1 of 1 committed". No money moved wrongly.

**Cause.** `Engine::takes_another_round` lets a committed repayment be tried again, but only a committed draw stays the answer for its reference when a later try fails.

**Fix.** The judge's model found the same bug, and [ANSWER-38](ANSWER-38-a-second-repayment-hid-the-first.md) has the fix. The repeat and the file's row keep the commit, so the file cannot repay again.

**What is left.** A look-up by reference shows the newest try, and so does a repeat with that try's amount. So the tester's script still fails at its look-up, though the cash no longer moves.
Showing the commit there, as for a draw, was not built. A clerk who asks after her second repayment would then read `committed` once it had been refused. A cure needs a look-up that names the round.

**Test.** `bug_ANSWER_41_` in `tests/bugs/clerk_bugs_test.py` was expected to fail until then. `RepaidInvoice.IsLookedUpAsCommitted…` still is.

**The tester of the fix.** The staged test now checks the repeat, and its look-up lives on as the expected failure, so nothing was lost. What is left also shows while a second try of the same amount awaits approval: a repeat of the first call then reads `awaiting_approval`.
