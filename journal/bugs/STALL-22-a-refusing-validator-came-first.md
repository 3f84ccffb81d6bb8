# STALL-22: a wallet kept calling a validator that refused, while two sound ones served

**Found by** the simulator's hung disks, in about one seed of 600.

**How it showed.** After an election, a record waited for over ten seconds. Every copy went to the validator whose disk hung, which answered `unavailable`.

**Cause.** A validator that had failed once was avoided for ten seconds, and one that refused for only 300 ms. So with all avoided, the one that refused always came first.

**Fix.** The pause doubles with each `unavailable`, up to ten seconds, and any answer ends it. `busy` is as it was.

**Test.** `ValidatorChoice.OneThatKeepsRefusingGivesWayToThoseThatFailedOnce` fails with the fixed pause. The four seeds that showed it pass.

**On real programs.** The disk trial, on a build from before this fix, hung a follower's disk and paused the leader again and again. After 7 of 18 pauses a draw took 7 s, though a leader was there.
That was this bug. With the fix taken out, 10 of 32 such draws took over 5 s, and the slowest 8.6 s. With it, the slowest of 40 took 0.8 s.
