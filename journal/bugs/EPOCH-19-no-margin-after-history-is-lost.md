# EPOCH-19: after a recovery has lost coded history, no validator may ever fail

**Fixed,** in part for release 0.6 and [wholly for 0.7](#release-07-the-verdict-is-saved). **Found by** the tester of the fix of [EPOCH-5](EPOCH-5-notes-erased-for-a-history-that-is-gone.md), before release 0.6.

**How it showed.** Nine validators were recovered with `--accept-loss`, seven of them on blank disks. The ledger committed, but `pledger status` went on showing those seven as `rebuilding`, and said that 0 more may fail. Where only the oldest segment was lost, all nine were still `rebuilding` after two minutes.
The runbook's restart waits for `--may-fail 1`, so an operator who follows it can never restart or upgrade a validator. Changes of the set and of the bound on old disks wait for the same, which was read and not run.

**Cause.** `ShardKeeper::holds_all` counted every missing shard, including those of segments that nobody can rebuild. Readiness, the margin and changes of the set all go by it.

**Fix.** On a ledger that has had a recovery, validators that lack shards tell one another which, once a second. If a rebuild has just failed, and fewer than `k` members may still hold a shard, and [none has its seals whole](EPOCH-28-an-act-understates-the-lost-history.md), `ShardCensus` calls the segment gone, and it no longer counts. That holds only for a segment that began before the last recovery.
A member that says nothing is taken to hold its shard, so one that is down, returning or on 0.5 makes nobody give up. A validator that restarts while another is down could not count for itself, so it also takes the word of half of the voters.
Nothing is saved or erased. A segment that is gone is tried again every 30 s, and `pledger status` and the metric `segments_gone` show how many there are. The slow check of the nullifiers against the seals stays off meanwhile, as it was, since it needs all of them.

**Not chosen.** The act already names the newest seal that it expects to lose. But its drafter does not see the shards, a second act forgets the first one's loss, an act of 0.5 names none, and a machine that is replaced later never gets the act. Putting the loss into the link would reach every machine, but changes what relays and wallets decode.

**Cost.** One more kind of message, which a validator on 0.5 counts as a bad one. After a start, a validator tries each lost segment once before it is ready.

**What 0.6 left.** If all validators restart while one stays down, and that one could hold the last shard needed, they are `rebuilding` until it is started or replaced. `ShortOfShards.LostHistoryStaysUncountedWhenAllRestartWhileOneIsDown` is expected to fail. Saving what is gone would cure it, and was not tried.

**Tests.** `bug_EPOCH_19_*` was expected to fail, and now passes. `NewEpoch.GetsItsMarginBackThoughHistoryIsLostAndKeepsItAcrossRestarts` and `RebuildsLostHistoryOnceAnotherShardOfItTurnsUp` fail without the fix. `GivesUpNoHistoryOfWhichAValidatorThatIsDownHasTheLastShardNeeded` guards it.

**The tester of the fix** recovered seven validators from one disk, with four segments lost. All served, counted those four as gone, and had a margin of three. The staged test asserts what it did, and only waits longer.
The margin counts a validator that has given a segment up, which misled the drafter in [EPOCH-31](EPOCH-31-a-drafter-that-wakes-drops-the-only-copy.md).

## Release 0.7: the verdict is saved

A validator now notes the segments that it has given up in `gone-segments`, and a start takes that note for any whose shard is still missing. It goes on trying them, from its peers and from [archives](../archive.md), and takes a segment off the note once it has the shard.
Without that last step, a shard that was rebuilt and later rotted would not count against the margin, which `ASegmentThatWasGoneAndIsRebuiltCountsAgainWhenItsShardIsLost` guards.
If the note is lost, the validator counts again as in 0.6. `LostHistoryStaysUncountedWhenAllRestartWhileOneIsDown` failed on 43f3483d, and lost only its mark.
