# CLIENT-6: the auction's commands had wrong exit codes

**Found by** the trial of the clients' record.

**How it showed.** A move exited 0 while it awaited approval, and 1 once it was rejected.

**Cause.** The commands only printed the answer. It is a part of WIRE-15.

**Fix.** They wait and exit as any request's command does.

**Tests.** `test_an_auctions_move_has_the_exit_codes_of_any_request` in `tests/api/wiring_test.py`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails if the command ignores the status of its request.
