# EPOCH-28: an act understates the history that it loses

**Open. Found by** the tester of the core, before release 0.6.

**How it showed.** Seven validators had the default `cached_rows`, so coded seals also stayed whole. One disk survived, with every seal from 6 on. The act said that the seals up to 5 were lost. The six new disks took a snapshot, and never got the seals from 6 to 87.
Once the survivor's cache had let go of them, which the tester hastened by lowering `cached_rows`, no validator had the seals up to 60. With two survivors nothing was lost.

**Cause.** `newest_undecodable` in `recovery/draft.cpp` excuses the seals that the drafter has whole. But `ShardKeeper` rebuilds a shard only from other shards, and drops whole seals on the strength of the earlier epoch's holders.
A test cluster that codes history sets `cached_rows` to 0, so no test had met this.

**Fixes to try.** The act could name the last seal of the segment, which is true but gives up history that a disk has. Or a validator could make its shard from a peer's whole seals, and from its own genesis for seal 1.

**Test.** `bug_EPOCH_28_*`, which is expected to fail, accepts either.
