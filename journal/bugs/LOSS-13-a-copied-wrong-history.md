# LOSS-13: a wiped validator copied a wrong history, and both served it

**Found by** the trial of the known bugs.

**How it showed.** After an override with a false count, A's disk held another history than the majority's. A wiped B fetched A's seals, became ready, and gave receipts from them.

**Cause.** There were two. B became trusted once its commit index passed its rejoin, and A's seals had moved that index, though B's log never matched the leader's. And a fetched seal counted as a second validator's result,
so B then confirmed A's results to A. The second also let one validator with a faulty replay give wrong answers through a peer that had merely lagged.

**Fix.** A follower is trusted only once its log is known to equal the leader's up to its rejoin. A validator that has fetched seals serves nothing, and gives no marks, until a peer other than their source has the same hash.

**Not chosen.** Holding the fetched seals back like other results would keep a whole catch-up in memory, so the feed is closed instead.

**What is left.** The source's word is enough if it leads, or if the fetcher does. The rest of a bare majority may all have copied from one validator, and would otherwise wait for each other for ever. The leader is asked for seals only when
no other peer has them. A restart also forgets the source. In both cases the comparison of seals still finds the difference within seconds, if a majority can be reached.

**Cost.** A validator that has fetched seals is ready some tens of milliseconds later.

**Tests.** `Recovery.SealsOfAnotherHistoryDoNotStandInForTheRejoin`, `Divergence.ABlankValidatorThatCopiesAWrongHistoryServesNoneOfIt` and `Divergence.ASealThatWasFetchedFromOneThatDiffersIsNoSecondOpinion` failed before the fix.
The last still failed with only the first half of it.
