# STORE-14: a thin volume that dropped part of a write made validators and members blank

**Found by** running the scripts of LOSS-2 again.

**How it showed.** The thin volumes under three validators filled, and the validators were restarted. In each of four runs, at least one said that its log "has lost its end" and became blank.
In two of them a majority was blank, and nothing committed again. A group's member became blank in the same way in one run of two.

**Cause.** It is that of [STORE-8](STORE-8-a-short-write-that-passed.md): the device reports a write that ran short as a success. That fix read back only a wallet's store.
A log's frame was so acknowledged and marked though the disk lacked it, and [the witness](../a-witness-for-a-logs-end.md) rightly noticed at the next start. Before there was a witness, the frame was dropped in silence, and the scripts passed.

**Fix.** Every file of `store::FileSystem` remembers a hash of its latest write to each block. After a sync it reads those blocks around the page cache, and a difference fails the sync as a full disk does.
That covers logs, marks, seals, indexes, runs, shards, checkpoints and a member's copies in one place.

| Other option | Why not |
| --- | --- |
| Read back only the log | Seals would have the same hole, and the log is dropped behind them |
| Drop the cached pages and read those, as a wallet does | A page that is partly written stays cached, and the newest seals would leave the cache |
| Check only a write's last block | The kernel splits and joins writes, and any piece may be the one that runs short |

**Limits.** A file system that refuses `O_DIRECT` is not checked. A read that fails counts as no loss, so that read errors never pass for failed syncs. The file system's own metadata is not checked.

**Cost.** Everything that a validator writes is read once from the disk, and a file that is open for writing takes a second descriptor. [The cost of the fixes](../cost-of-the-fixes.md) has the runs.

**Tests.** `DroppedBlocks.AnyOneFailsTheSyncAndEveryLaterOne` failed before. With the fix, the validators' script passed in 5 runs of 5 and the group's in 4 of 4.
