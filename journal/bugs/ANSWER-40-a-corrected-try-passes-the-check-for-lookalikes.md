# ANSWER-40: a corrected try passes the check for lookalikes

**Fixed. Found by** the tester of the clients.

**How it showed.** A draw under `INV-7` was refused for a mistyped amount. A colleague drew the right 1,250.00 as `INV 7`. The first clerk then corrected her amount and tried again, and that committed too, so one invoice was financed twice. A corrected file with `--try-again` did the same. Without her first try, the call gets 409 `lookalike`.

**Cause.** Any earlier request under the reference exempts a call from the check, even one that failed with other content. `check_unlike_others` does so for single requests, and `Checks::check` and `Imports::turn_away_if_alike` do so for rows.

**Fix.** An earlier request exempts a call only if the call starts no new round, or asks what that request asked. In the second case the clerk of the later of the two spellings has already had the question. A retry of a file turns such a row away, and `pledger import` prints why.

**Tests.** `bug_ANSWER_40_` in `tests/bugs/clerk_bugs_test.py` failed before. `TypedAgain.ATryAgainAsks…` and `Lookalike.ACorrectedRowIsNotTriedAgain…` have the other forms.

**The tester of the fix** found two more bugs. A corrected row still passed beside a request that has the zeros which it lacks (CELL-14, fixed). And a retry does not heed `--different-rows` (CELL-16, open). Rows that had been stated to be different were tried again unchanged with no question, and a single corrected try with `--different` committed. The commit only took the mark off its test, and no promise became weaker.
