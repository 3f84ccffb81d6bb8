# CLIENT-9: `try_again` at a copy that lagged started a round that was over

**Found by** the trial of the clients' record.

**How it showed.** A program gave a copy the `after_receipt` of another copy's refusal, which it had yet to read. It entered the old round, and answered with the old refusal.

**Cause.** The round came from what the wallet had read, whatever the receipt said.

**Fix.** A call whose `after_receipt` is beyond the wallet's newest seal waits until the wallet has caught up, or gets `catching_up`.

**Cost.** A retry that follows its refusal at once waits for a seal. A command takes its receipt from the copy that it calls, so at one that lags it reports the newer refusal, exits 2 and makes no attempt.

**Tests.** `test_a_copy_that_lags_tries_again_after_the_receipt_that_it_was_given` in `tests/api/wiring_test.py`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails on release 0.3.
