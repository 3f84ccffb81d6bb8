# EPOCH-5: a wallet erased its notes to read a history that was gone

**Fixed in part.** The act declares the loss, and the wallet keeps its notes. It still cannot go on without the history.

**Found by** the tester of recoveries.

**How it showed.** Seven of nine disks with coded history were replaced. The act gave no warning. A wallet that had read one seal too many erased its holdings, and waited for ever for the first seal.

**Cause.** The draft never looked at the shards. A wallet cannot undo a seal, so it forgets all that it has read and starts again.

**Fix.** The draft counts the disks that stay or are to return against the shards that each segment needs. If they are too few, the act says so, and is written only with `--accept-loss`. It does not ask each disk for its shards, so it misses one that has lost only those.

**Test.** `GoesOnFromSurvivorsThatAreTooFewToVouchOrToRebuildHistory`. It needs a new field, and so was not run against the old code.

## The wallet's part

Before it erases anything, a wallet makes a `DryRun`: it fetches and checks the scan files that a restore would need, up to the new epoch. Meanwhile it takes no requests, and its store stays whole. A hosted wallet waits until its host has read that far.
This doubles the scan files that a wallet fetches after it has read a lost seal. Asking for a few sample seals would be cheaper, but would miss one lost segment, and hold up a late member for seals that it does not need.
`NothingIsErasedWhileTheHistoryCannotBeRead` and `bug_EPOCH_5_*` test it.

## What is left

The wallet waits for as long as the history is gone, which the last check of the first test shows. History that is lost after the dry run is not noticed, nor is a stretch that a host skips for itself and fetches later for a member. None of these cures was built.

- A copy of the store would keep the bytes, but a wallet that opened it would erase them again.
- Going back to the last waypoint helps only a wallet that has had no row since, and only if that waypoint was kept.
- The cure is to undo the lost seals in place: keep spent notes and each seal's changes to the books for some days, and cut the note tree back to the kept seal, which the act names.

**The tester of the fix** reran the scripts of this row, which pass, and tried no other form of it.

**The tester of the fix** saw full, light and hosted wallets pass the dry run and go on. Its test lost only its mark. Lost history was not staged again.
