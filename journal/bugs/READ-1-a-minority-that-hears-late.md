# READ-1: a follower behind a long queue is slow to know that it is in a minority

**No fix is possible.** It was first met by [the simulator](../simulator.md), whose check was then narrowed to excuse it. The second reading of the tests took that excuse away.

**How it shows.** A follower whose link has a queue of 2 s is cut off together with its leader. It still counts itself in a quorum 2 s later, and so answers `unknown` in place of `unavailable`.
It judges and confirms nothing, so this costs a client time and never a right answer.

**Cause.** A follower dates its contact with a quorum from when it reads the leader's message, and cannot tell how long that was on its way.

**Tried, and not kept.** We had the leader echo the follower's clock, and the follower date its contact by that echo. The other tests of consensus and of validators passed, and so did 500 seeds of the simulator.
But the follower of the test below then counted itself out of the quorum before any split, while the cluster was sound. No rule can avoid that: until the queue has drained, it reads the same bytes with or without a split.
So the choice is between `unknown` for a few seconds after a split, and `unavailable` for as long as a link is congested. The echo also changes the two commonest messages, which a rolling upgrade would have to carry in both forms.

**Why no fix is possible.** Take two runs in which a follower's link has a queue of `d` seconds, and which differ only in that the second has a split. For `d` seconds after it, the follower reads the same bytes at the same times in both, so it gives the same answers. To say `unavailable` there, it must say so in the sound run too, for as long as the queue lasts. If every follower's link is that slow, a cluster that can commit would then take calls only at its leader.
Nor would `unknown` go away: under any timeout, a call that is taken between a split and its discovery may yet commit. The promise that a minority refuses writes holds meanwhile, since it commits and confirms nothing.

**Test.** `Election.AFollowerBehindALongQueueKnowsOfItsMinorityOnceTheQueueHasDrained` demands that the follower knows by 3.1 s. It was also expected to fail at 2 s, until [the proof](../what-one-disk-cannot-know.md) made this a limit.

**After a pause, it is fixed.** All three seeds of the simulator that met this (9107655 at 1fef465, 12006302 at 29f4184, and 310117 just before 3f7b3d6b) had a follower that slept, was cut off meanwhile, and on waking took its leader's waiting messages for new ones.
A node knows of its own pause, so it now dates what it reads in the next heartbeat from the pause's beginning. `Election.AFollowerThatWakesDoesNotTakeWaitingHeartbeatsAsFresh` tests that.

**The tester of the fix** read the argument, and agrees that no follower can tell the two runs apart. It rules out a fix that keeps a congested follower in service. It does not rule out the echo, which would pay for a timely `unavailable` with that availability. The test is unchanged.
