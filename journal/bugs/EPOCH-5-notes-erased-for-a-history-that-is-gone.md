# EPOCH-5: a wallet erased its notes to read a history that was gone

**Fixed in part.** The act now declares the loss, which is enough for the row's script. The wallet still erases its notes.

**Found by** the tester of recoveries.

**How it showed.** Seven of nine disks with coded history were replaced. The act gave no warning. A wallet that had read one seal too many erased its holdings, and waited for ever for the first seal.

**Cause.** The draft never looked at the shards. A wallet cannot undo a seal, so it forgets all that it has read and starts again.

**Fix.** The draft counts the disks that stay or are to return against the shards that each segment needs. If they are too few, the act says so, and is written only with `--accept-loss`. It does not ask each disk for its shards, so it misses one that has lost only those.

**Test.** `GoesOnFromSurvivorsThatAreTooFewToVouchOrToRebuildHistory`. It needs a new field, and so was not run against the old code.

## What is left

None of these was built.

- A copy of the store would keep the bytes, but a wallet that opened it would erase them again.
- Going back to the last waypoint helps only a wallet that has had no row since, and only if that waypoint was kept.
- The cure is to undo the lost seals in place: keep spent notes and each seal's changes to the books for some days, and cut the note tree back to the kept seal, which the act names.

**The tester of the fix** reran the scripts of this row, which pass, and tried no other form of it.
