# A witness for a log's end

A log that has lost its end has the very bytes that a power cut leaves while the frame at the cut is being written. So only something outside the file can tell the two apart.
This holds for the log of a validator or a group's member ([CORE-13](bugs/CORE-13-a-log-lost-with-its-mark.md)), and for a wallet's `wallet.db-wal` ([STORE-5](bugs/STORE-5-the-note-was-lost-with-its-commit.md)).

## The options

A probe overwrote 15 kB of a file and synced it, 1,000 times for each way, on ext4 over a virtual disk with a write-back cache. Other work shared the machine, so only the medians mean much.

| Way | Median | 99th percentile | What passes in silence |
| --- | --- | --- | --- |
| No witness | 0.22 ms | 1.0 ms | Any loss of the end |
| A witness, written after the sync and not synced itself | 0.23 ms | 2.0 ms | Up to 30 s of commits before a power cut, which is just when `fsck` runs |
| A size that is fixed ahead and recorded for each MiB | 0.24 ms | 1.4 ms | An end that reads as zeros or has a bad bit. SQLite also shortens its log by itself |
| **A witness, synced before the answer** | 0.48 ms | 2.5 ms | Only a loss that takes the witness too |

With writes of 500 kB the medians were 0.50, 0.40, 0.52 and 0.69 ms. The second and third ways together still miss zeros after a power cut, and are two mechanisms. We took the last.
Its two syncs cannot overlap, since a witness that reached the disk first would be a false alarm.

`log_bench FOLDER --seconds 5`, three times each on a machine with a load of about 100, gave medians of 2.4, 2.6 and 2.5 ms before and 5.1, 4.0 and 3.7 ms after.
The 99th percentiles rose from about 9 ms to about 15. A wallet's commit makes the same second sync, and each of its checkpoints two more. Neither that nor a whole cluster was timed.

## No false alarm

A false "blank" at a majority ends the ledger. So a witness, which the code calls a *mark*, follows three rules.

1. It is written only after what it tells of is durable. It is rewritten in place, so it needs no room after the first time, and that room is taken before the data is written.
2. It names the very file that it means: a segment by its random salt, and a wallet's log by its salts and by the store's first page. An earlier release, a backup or a copy that changes those outdates it.
3. One that is missing, torn, unreadable or outdated says nothing. A wallet, whose false alarm costs only a confirmation, [takes a damaged inode for a loss](bugs/STORE-13-a-damaged-inode-of-the-mark.md).

A validator's mark is the file `newest-log-N`, which was empty. A segment's first frame needs no mark, since no segment is named without one. A start marks the end that it finds, as it may acknowledge that.

A wallet's log rightly goes away after each checkpoint, so `wallet.db-mark` has three stages: *written*, *copying* and *copied*. The layer beneath SQLite moves it on, and so sees the checkpoint that SQLite makes as it closes.
If *copied* cannot be saved, the checkpoint fails and the log stays.
That layer also holds a checkpoint's first page back until its other pages are durable. So *copying*, with the old first page and no whole log, is a [damaged store](bugs/STORE-10-a-half-copied-store-was-used.md), and a new first page shows that the copy ended.

## Wrong guesses

- We first meant to tie the wallet's mark to the store's stamp alone. But SQLite writes a checkpoint's first page first, so a crash in one, and then a lost log, would have left a half-copied store in silence. That is why *copying* exists.
- We then meant to clear the mark after a checkpoint. A log that was damaged after that would have been replayed in part over its own checkpoint. *Copied* sets such a log aside, and reports no loss.
- The first test on a real wallet passed without the fix. Until a wallet's first checkpoint its log holds the rise of its generation, whose loss `data.generation` already shows.

## What is left

- A disk that loses or damages the mark along with the log's end is like an earlier image, though a wallet [notices if both have gone altogether](bugs/STORE-13-a-damaged-inode-of-the-mark.md). So the runbook still counts a file system that `fsck` has repaired as an old disk.
- A copy of a running folder, made file by file, may have a mark that is ahead of its log. It starts as blank, or as restored, which it is.
- A log that an earlier release left may lack the first page. If a wallet dies while it copies that log, and the earlier release then finishes the copy and never changes that page, the next start calls the store damaged. Removing `wallet.db-mark` ends that.
