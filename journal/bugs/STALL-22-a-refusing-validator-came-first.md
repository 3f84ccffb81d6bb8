# STALL-22: a wallet kept calling a validator that refused, while two sound ones served

**Found by** the simulator's hung disks, in about one seed of 600.

**How it showed.** After an election, a record waited for over ten seconds. Every copy went to the validator whose disk hung, which answered `unavailable`.

**Cause.** A validator that had failed once was avoided for ten seconds, and one that refused for only 300 ms. So with all avoided, the one that refused always came first.

**Fix.** The pause doubles with each `unavailable`, up to ten seconds, and any answer ends it. `busy` is as it was.

**Test.** `ValidatorChoice.OneThatKeepsRefusingGivesWayToThoseThatFailedOnce` fails with the fixed pause. The four seeds that showed it pass.
