# READ-1: a follower behind a long queue is slow to know that it is in a minority

**Open.** It was first met by [the simulator](../simulator.md), whose check was then narrowed to excuse it. The second reader of the tests took that excuse away.

**How it shows.** A follower whose link has a queue of 2 s is cut off together with its leader. It still counts itself in a quorum 2 s later, and so answers `unknown` in place of `unavailable`.
It judges and confirms nothing, so this costs a client time and never a right answer.

**Cause.** A follower dates its contact with a quorum from when it reads the leader's message, and cannot tell how long that was on its way.

**Tried, and not kept.** We had the leader echo the follower's clock, and the follower date its contact by that echo. The other tests of consensus and of validators passed, and so did 500 seeds of the simulator.
But the follower of the test below then counted itself out of the quorum before any split, while the cluster was sound. No rule can avoid that: until the queue has drained, it reads the same bytes with or without a split.
So the choice is between `unknown` for a few seconds after a split, and `unavailable` for as long as a link is congested. The echo also changes the two commonest messages, which a rolling upgrade would have to carry in both forms.

**Test.** `Election.AFollowerBehindALongQueueKnowsOfItsMinorityWithinTwoSeconds` is expected to fail at 2 s, and demands that the follower knows by 3.1 s.
The simulator may report this as "a minority did not answer `unavailable`". One of 8,000 fresh seeds did at 1fef465, `--validators 6 --seeds 9107655`.
There the queue was a pause: the follower slept for five seconds, was cut off meanwhile, and on waking took its leader's waiting messages for new ones for a second.
The trace of `--validators 5 --seeds 12006302` at 29f4184 has the same pause and cut.
