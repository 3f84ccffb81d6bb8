# What to do after a failed sync

Linux reports a failed sync once, and keeps the pages in its cache as if they had been written. Our first answer was to write the same bytes again in place. That was a wrong guess,
and the fake disks shared it, so every test passed. Ext4 allots new blocks as *unwritten* extents, and marks them as written when the write succeeds. After a failure the cached buffer stays mapped,
a second write and sync succeed, and the extent stays unwritten. It reads as zeros after the next reboot.

## The options

The trials probed the first four on ext4 over a thin volume, under Linux 6.18.

| Way | Result |
| --- | --- |
| Write again in place, on the same descriptor or a new one | The bytes are lost |
| Truncate first | Works, but not for a page in the middle of a wallet's store |
| `O_DIRECT` | Works, but some file systems refuse it, and SQLite does not align its writes |
| Drop the file's cached pages first | Works, and needs no room |
| Go on in a new file | Rests on nothing that a file system might do, and also gets past a bad sector. At a start it would need room, and a copy of a wallet's whole store |

## The rule

1. **A running process never builds on a sync that failed.** A file object keeps its failure. The log goes on in a new segment, whose header says where the old one ends, and an index is replaced whole. A wallet stops writing.
2. **A start reads from the disk.** `settle_on_disk` syncs a file and drops its cached pages before anything reads it. The file is then as a power cut would have left it, which all recovery
   already handles, so the code that wrote things again is gone. `Open::update` always does this, so no caller can forget it.

| File | Why it is safe |
| --- | --- |
| The log of a validator or a group's member, and the newest index | Both rules |
| A spare, and a copy of the store that a member is taking | Each try opens it for update |
| Seals | A failed sync ends the archive's writing, and each start begins a new file |
| Runs of nullifiers, shards, checkpoints, snapshots, small files and backups | They are new files, which count only once they are synced |
| `wallet.db` and its log | Both rules. The check of a backup opens it in the same way, and so reads the disk and not the cache |

## Limits and cost

Dropping pages is advice, which Linux follows unless another program has the file mapped or is reading that very page. We do not check it with `mincore`, since tmpfs never drops a page.
Only ext4 was tried. A hole that an earlier release has left shows at the first start of this one, and not at the next reboot.

A wallet starts with a cold cache. Each sync of the archive and each new segment of the log makes one more sync, of a clean file. None of this was timed.
