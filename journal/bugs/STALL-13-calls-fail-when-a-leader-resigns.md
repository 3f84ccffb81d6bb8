# STALL-13: calls failed within 50 ms when a live leader stood down

**Found by** the trial of wallet groups, which filled the leader's disk, or cut it off from the relays.

**How it showed.** Calls at the two healthy members got `no_leader` or `no_answer`, though another member led 0.35 s later.

**Cause.** The others name the old leader until their timers run out. It declined each call, and the five tries were used up at 10 ms apart.

**Fix.** A call that was declined waits until the leader or the term changes, for five seconds at most.

**Test.** `ForwarderTest.ACallThatAResignedLeaderDidNotTakeWaitsForTheNextButNotForEver` failed before.
