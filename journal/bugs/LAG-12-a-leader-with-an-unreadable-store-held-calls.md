# LAG-12: a group's leader whose store could not be read held calls without end

**Fixed.**

**Found by** `passing_faults_test`, which began to fail in every run after other fixes had changed what a wallet writes. On 0.5 it passed 20 runs of 20.

**How it showed.** Reads failed at all three members. A clerk's call got no answer for two minutes, where it should have been told to try again.

**Cause.** The members now met the fault one after another. The last was elected just as its own read failed, and nobody could take the lead from it. A leader keeps calls until its wallet opens, which could not happen while the fault lasted.

**Fix.** A leader with no wallet and an unreadable store declines calls, including those that it had kept. The caller's member gives up after five seconds, as for any leader that declines.

**Cost.** None.

**Test.** `test_a_group_at_work_goes_on_once_read_errors_have_passed`, unchanged. It failed 4 runs of 4 before the fix, and passed 9 of 9 after it.
