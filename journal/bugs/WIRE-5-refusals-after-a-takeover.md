# WIRE-5: a call that took effect got a 4xx after a takeover

**Found by** the trial of the clients' record.

**How it showed.** A group's leader died under a call. Three acceptances got 409 and two of them committed. A draw got 401 and committed.

**Cause.** A member sends an unanswered call to the next leader, which ran every check afresh, and its refusal was passed on.

**Fix.** A member that may have had a call acted on turns a later refusal into 500 `no_answer`. A list of payments that repeats some and has nothing new to enter is answered for each payment.

**Not chosen.** Letting each route skip its checks for a call that it remembers would leave out authentication, and every route that is added later.

**Cost.** A call that was wrong from the start gets `no_answer` too, if it meets a takeover.

**Tests.** `ForwarderTest.ACallThatMayHaveTakenEffectIsNeverRefused`, and `test_a_list_that_is_sent_again_is_answered_for_each_payment` in `tests/api/wiring_test.py`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). Each test fails without its half of the fix.
