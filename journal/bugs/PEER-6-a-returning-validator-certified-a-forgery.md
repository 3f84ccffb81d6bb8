# PEER-6: a returning validator certified a known forgery, and a halted one went on leading

**Found by** the tester of disks.

**How it showed.** Two of five validators passed a bad proof, and two halted on it. The fifth was then started. It replayed the log, signed, and completed the certificate before it heard of the halt. In another run a validator halted alone and kept the lead, so the status said that a working ledger could not commit.

**Cause.** A halt stopped only signing and calls. The validator still voted, led and gave out its log, and told of the bad proof only once a second.

**Fix.** A halted validator is silent in consensus and co-signs nothing. It answers a ping with its finding. After a start, a pause or the loss of a majority of its links, a validator pings every voter, and signs only once all have answered or two seconds have passed. A seal that cannot be read no longer lifts a validator's own halt.

**Not chosen.** Waiting only for a majority's answers, since the liars and others that have just started could be that majority. Waiting for all with no limit would let one dead validator stop the ledger.

**Cost.** While any voter is down, a validator that returns signs nothing for two seconds. That delays certificates only if they need its signature.

**The second fix.** A validator that reached none of the halted ones took their silence for an all-clear, and signed. It now verifies every proof of the uncertified seals, up to the end of the log as it was once the validator was back in a quorum. That costs nothing while the others certify without it. Otherwise the first certificate waits 2 ms of a core for each such proof, on half of the verifiers. `OneThatStartsWithTheirSealAndReachesOnlyThemDoesNotSign` and `OneThatSleptThroughItAndWhoseSampleMissesItDoesNotSign` show it.

A validator that was never away still goes by its sample, which is the README's limit for several lying operators. Verifying everything whenever any voter is silent would take four cores of each validator at the peak, for one that is down of 60.

**Tests.** `TwoOperatorsLie.OneThatStartsWithTheirSealHearsOfTheHaltBeforeItSigns`, `TwoOperatorsLie.ThoseThatHaveHaltedHelpToCommitNothing` and `Sampling.ALeaderThatHaltsAloneLeavesTheLeadToAnother`. All three were seen to fail without the fix.

**The tester of the fix** brought the fifth validator back from pauses, from partitions, with an empty disk and in a restart of all. The forgery was never certified then. But the fix had made a new stall. With two of five down and the link between the two followers cut, each took itself for cut off and never signed, where 0.5 went on certifying. A validator that has a leader no longer counts as cut off. `Certifier.FollowersThatReachOnlyTheirLeaderSign` was seen to fail without this.

**The tester of the fix**, of the second one, killed and paused validators under load, also across changes of the voters, and met no stall. It sent no forgery. The one test that changed is stricter, since it now looks at the liars' certificates too.
