# ANSWER-41: a failed try hides a committed repayment

**Fixed. Found by** the tester of the clients.

**How it showed.** An invoice came back and was repaid. It was drawn again, and came back again. The second repayment was mistyped and refused, and from then on the first one read `refused` with the mistyped amount. Its repeat got 409 `conflict`. A preview of its file said "1 in conflict", while the import said "1 of 1 committed". No money moved wrongly.

**Cause.** `Engine::takes_another_round` lets a committed repayment be tried again, but only a committed draw stays the answer for its reference when a later try fails.

**Fix.** The judge's model found the same bug, and [ANSWER-38](ANSWER-38-a-second-repayment-hid-the-first.md) has the fix. The repeat and the file's row keep the commit, so the file cannot repay again.

**What 0.6 left.** A look-up by reference shows the newest try, and so does a repeat with that try's amount. So the tester's script still fails at its look-up, though the cash no longer moves.
Showing the commit there, as for a draw, was not built. A clerk who asks after her second repayment would then read `committed` once it had been refused. A cure needs a look-up that names the round.

**Test.** `bug_ANSWER_41_` in `tests/bugs/clerk_bugs_test.py` was expected to fail until then. `RepaidInvoice.IsLookedUpAsCommitted…` stayed so in 0.6.

**The tester of the fix.** The staged test now checks the repeat, and its look-up lives on as the expected failure, so nothing was lost. What is left also shows while a second try of the same amount awaits approval: a repeat of the first call then reads `awaiting_approval`.

**The rest, in 0.7.** One status cannot be true of two tries, so a look-up of a reference that was tried again lists them all, as `tries`. `pledger wallet show` prints them, and so does the page under an entry. The top of the reply is as before, so programs keep working.

The store keeps only a reference's newest answer. A table of earlier answers would have made the look-up a few reads, but stores of 0.6 lack them, and a recovery would have to take them back. The history has them all, so it is searched from its newest entry back to the first try. A reference with one try costs nothing more.
We did not add a parameter for one try, since the list has everything that it would give.

The marked test demanded `committed` at the top, which would be false of the second repayment. `RepaidInvoice.ALookUpShowsEveryTry` replaces it, and checks the first try's status and receipt. `bug_ANSWER_41_a_look_up_shows_every_try` and `test_a_failed_try_shows_the_others` in the browser fail with 0.6.
