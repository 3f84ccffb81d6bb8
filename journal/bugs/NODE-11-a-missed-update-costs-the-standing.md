# NODE-11: a validator that missed an update gives up its standing, so one dead validator of three stops the cluster

**Open.** The fix of [NODE-8](NODE-8-founders-that-held-an-election.md) brought it in.

**Found by** the tester of changes of validators.

**How it shows.** One of three is paused or cut off for 3 s, and an act admits a joiner. Another of the three dies, and the first comes back.
It logs "the validators have changed without this one", starts again from its disk, and stays `recovering`. The tester saw no commit in 20 s in 5 runs of 5, and no wrong answer. Before that fix, the same story committed.
With five validators, two paused and the leader dead, the tester got commits back with `max-old-disks 0 --accept-risk`.

**Cause.** `Ordering::may_heed` cannot tell a validator that merely lags from one that was in a quorum of founders on old disks. Either starts again and loses its standing. One trusted and one recovering validator are no quorum.

**Considered, and not tried.** A validator could be spared if its term has not moved past that of its last entry from the true ledger. But it does not know which entry that is, and both histories may use one term, as
`LateJoiners.KeepTheTrueLedgerThoughBothHistoriesAreInOneTerm` shows. Sparing it for the leader that it last followed would not help when that leader is the one that died.
A sound fix probably has the leader prove that the laggard's log is a prefix of its own, which needs a new message. We kept the stop, since a wrong guess here loses confirmed calls.

**Test.** `ChangingValidators.OneThatMissedAnUpdateStillMakesAQuorumOfTwo` is expected to fail, whether the leader or the follower dies. Its controls with no update commit.
