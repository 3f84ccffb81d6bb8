# REC-8: the page's list of entries did not stay true through a restore

**Found by** the trial of the record of requests.

**How it showed.** Confirming a restore on the page erased the lost entries, which are recorded nowhere else. A payment from after the backup turned into "Already entered".

**Cause.** The confirmation reloaded the page. And the list knew an entry by its time, which a restored wallet takes from the seal.

**Fix.** The confirmation reads the session again and draws the screen afresh. An entry whose receipt is unchanged is the same entry. It costs nothing.

**Tests.** `test_an_entry_that_a_restore_has_lost_is_not_pending_for_good` in `tests/browser/offline_test.py` now goes on through the confirmation, with a payment.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails with the reload, and also if an entry is not known by its receipt.
