# EPOCH-31: a drafter that wakes from a pause drops the only copy of old seals

**Fixed. Found by** the tester of the fix of [EPOCH-28](EPOCH-28-an-act-understates-the-lost-history.md), before release 0.6.

**How it showed.** One disk of seven survived, and the act kept the seals from 6 on, which only that disk had whole. Its cache had moved on, which the tester hastened by setting `cached_rows` to 0. It was frozen for about 23 s while the others fetched from it.
When it woke, it deleted those seals before the others had their shards, in three runs of five. No validator then served the seals from 6 to 33, or to 60. With no pause nothing was lost.

**Cause.** While the drafter is silent, the others give its segments up, and so count in the leader's margin. `OldSeals::may_drop_whole_seals` took that margin, less the peers that it had lately heard give up. After a pause those reports have expired, and the leader's margin can come before the new ones. So silence counted as a shard.

**Fix.** Only a validator's own word counts. A drafter that wants to drop those seals asks its peers, and each says which segments it knows of and which of those it lacks. The seals go once as many voters hold them all as a new segment needs. The margin and the wait after a start play no part any more.

**Cost.** A report has two more fields, and is new in 0.6 anyway. While a drafter holds seals back, every validator sends one report a second, as it does while any lacks a shard.

**Tests.** `ShortOfShards.WholeSealsStayWhileTheDrafterHearsOnlyTheLeadersMargin` fails without the fix. `WholeSealsStayUntilTheOthersHaveShardsAndOnlyWhatTheActNamesIsLost` shows that the seals still go in the end.

**The tester of the fix** only read it, and found no way for silence to count as a shard. A peer counts once it has checked its disk past the last of those segments, and names none of them as lacking. One that still has to code a segment from its own whole seals counts too, but it keeps those seals until then.
