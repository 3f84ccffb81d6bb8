# REPLAY-1: a pledge that had committed was dropped at once

**Found by** the tester who reviewed the replay's fix.

**How it showed.** A recovery lost a firm's reinstatement, and the pledge that had followed it. The firm confirmed, and the pledge was dropped at once, while its draw waited for the act and came back.

**Cause.** The pledge's and the auction's contracts have no trial. Their check failed with `not_allowed`, which the replay took for a request that can never fit.

**The fix.** `SimpleContract::restate` has a request that had committed wait while it is not allowed, and the request says why. That is the same code for listings, bids and awards, which have no test of it.

**Cost.** Such a request waits a day before it is dropped, if the act never comes.

**Test.** `APledgeWaitsForIt` in `tests/recoveries/lost_membership_test.cpp`.
