# READ-1: a follower behind a long queue is slow to know that it is in a minority

**Open.** It was first met by [the simulator](../simulator.md), whose check was then narrowed to excuse it. The second reader of the tests took that excuse away.

**How it shows.** A follower whose link has a queue of 2 s is cut off together with its leader. It still counts itself in a quorum 2 s later, and so answers `unknown` in place of `unavailable`.
It judges and confirms nothing, so this costs a client time and never a right answer.

**Cause.** A follower dates its contact with a quorum from when it reads the leader's message, and cannot tell how long that was on its way.

**Not tried.** The leader could echo the follower's clock. That changes the validators' messages, and would bring more `unavailable` across distant sites and under load.

**Test.** `Election.AFollowerBehindALongQueueKnowsOfItsMinorityWithinTwoSeconds` is expected to fail at 2 s, and demands that the follower knows by 3.1 s.
The simulator may report this as "a minority did not answer `unavailable`". None of 5,000 seeds did.
