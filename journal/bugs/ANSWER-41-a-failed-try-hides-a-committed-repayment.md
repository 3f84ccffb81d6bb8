# ANSWER-41: a failed try hides a committed repayment

**Open. Found by** the tester of the clients.

**How it showed.** An invoice came back and was repaid. It was drawn again, and came back again. The second repayment was mistyped and refused, and from then on the first one read `refused` with the mistyped amount. Its repeat got 409 `conflict`. A preview of its file said "1 in conflict", while the import said "1 of 1 committed". No money moved wrongly.

**Cause.** `Engine::takes_another_round` lets a committed repayment be tried again, but only a committed draw stays the answer for its reference when a later try fails.

**Test.** `bug_ANSWER_41_` in `tests/bugs/clerk_bugs_test.py` is expected to fail.
