# REC-41: a restart just after first meeting a second copy counted as a restore

**Found by** the trial of the record of requests.

**How it showed.** The wallet showed the other copy's request, and was restarted within a second. Every token was ended.

**Cause.** That it had met a copy was saved with the writes that may linger for a second, and a stop drops those.

**Fix.** It is written at once. A crash within that one write still counts as a restore, which errs on the safe side.

**Test.** `test_a_restart_just_after_the_meeting_is_no_restore` in `tests/api/second_copy_test.py` meets a race. Without the fix it failed in 3 runs of 6 beside other work, and in none of 14 at other times. With the fix it passed in 10 of 10.
