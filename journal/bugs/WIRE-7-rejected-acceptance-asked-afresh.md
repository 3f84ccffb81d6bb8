# WIRE-7: a rejected acceptance was asked afresh with no `try_again`

**Found by** the trial of the known bugs.

**How it showed.** An acceptance was rejected, then a return, and the first call was sent again. It began a new round, which could commit.

**Cause.** The route saw only the newest round under the shared reference, and that was of the other operation.

**Fix.** Without `try_again`, a call gets the last round of its own operation, which the wallet now keeps.

**Tests.** `test_a_rejected_acceptance_stays_rejected_until_it_is_tried_again` in `tests/api/wiring_test.py`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails if a round of the other operation makes the call start afresh.
