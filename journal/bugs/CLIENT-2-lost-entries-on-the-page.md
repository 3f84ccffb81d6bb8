# CLIENT-2: the page followed an entry that a restore had lost for good

**Found by** the trial of the clients' record.

**How it showed.** The entry stayed Pending or Awaiting approval, though the wallet no longer had it.

**Cause.** The page kept the last answer when it was told `not_found`.

**Fix.** Such an entry shows as Lost, and asks to be entered again. So does one whose reference now has only an earlier round.

**Tests.** `test_an_entry_that_a_restore_has_lost_is_not_pending_for_good` in `tests/browser/offline_test.py`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails if the page leaves a lost entry as it was.
