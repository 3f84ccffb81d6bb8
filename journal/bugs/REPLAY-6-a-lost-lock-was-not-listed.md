# REPLAY-6: a light wallet did not list its lost lock

**Found by** the tester of operators' tools.

**How it showed.** A light wallet with mail waiting answered that its member was locked. A recovery lost the lock, the wallet listed nothing, and the leaked seed could draw.

**Cause.** The answer goes by the follower's tip, so that a flood of mail cannot delay it. The wallet noted the lock only when its head reached that seal.

**The fix.** `SeenActs` notes a lock as soon as the tip has it. The answer waits until that is on disk, but for two seconds at most, since a failing disk must not hide that the lock has committed.

**Cost.** One sync before the answer. The lock itself is sent as soon as before.

**Test.** `ALightWalletListsALostLockThoughItsMailWasWaiting` in `tests/recoveries/lost_membership_test.cpp`, which also cuts the power just after the answer.
