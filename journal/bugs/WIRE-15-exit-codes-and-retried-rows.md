# WIRE-15: exit codes and counts differed from the manual's

**Found by** the trials of the service and of wallet groups.

**How it showed.** An auction's move exited 0 while it awaited approval, and an undone stop exited 1. A retried row that awaited approval counted as refused. A retry that was sent again got 409.

**Cause.** Three commands made their own exit codes. A file's tally changed only at an outcome, and a retry looked only for rows that had failed.

**Fix.** One function makes the exit code, also from a request that an error encloses. `RetriedSetbacks` takes the rows that a later file is asking afresh out of the tally, and knows that file, which a second retry is answered with.

**Cost.** A row that a clerk tries again by itself, outside any file, still counts as failed until its new outcome.

**Tests.** `Retrying.ARowThatIsBeingTriedAgainIsOpenAndItsRetryMayBeSentAgain`, `test_an_auctions_move_has_the_exit_codes_of_any_request` in `tests/api/wiring_test.py`, and the undone stop in `tests/api/lines_test.py`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The first test fails without `RetriedSetbacks`, and the second if the command ignores the status.
