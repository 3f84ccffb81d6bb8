# WIRE-2: asking after an acceptance gave another request's success

**Found by** the trial of the service, and the review of the finds.

**How it showed.** `wallet show accept` exited 0 for a payment that had been returned, and for a clerk whose acceptance was rejected before a colleague's committed. A receipt for `accept` was the return's.

**Cause.** Accepting and returning share a reference, and a name meant the newest round of either. `show` never asked whose it was.

**Fix.** A name means the last round of that operation, so the wallet keeps the last failed round of each. If a payment has had only the other operation, the answer is `conflict`. `show` exits by `wire.by`.

**Cost.** One more row for each acceptance or return that fails. Failures that an earlier release wrote over are gone, and get `conflict`.

**Tests.** `test_asking_after_an_acceptance_never_gives_the_return` and `test_a_colleagues_second_attempt_is_not_the_first_clerks_success` in `tests/api/wiring_test.py`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The first test fails if a name means the newest round of either operation.

**The review's script is listed as unstaged, though it passes.** `show_accept_exits_0_for_anothers_try` sets its whole case up, prints `PASS` with the command's output, and exits 0.
Since the fix that output has a second line, "the wallet does not name you to wire the acceptance", and the runner of the scripts looks for the verdict only in the last line.
Run directly, it passed seven times of seven: the rejected clerk's command exits 1, and says that the colleague wires. On release 0.3 it fails, since the command exits 0.
`test_a_colleagues_second_attempt_is_not_the_first_clerks_success` tells the same story, and stands in for it.
