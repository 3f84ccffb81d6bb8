# Guarding a wallet's store

SQLite and SQLCipher hide three faults: a failed sync, a damaged page, and a log that is damaged or belongs to another file. Each lost requests or gave a wrong answer.

## Failed syncs and damaged pages

| Option | Verdict |
| --- | --- |
| Turn automatic checkpoints off, and check the result of our own | Not enough. SQLite also syncs when it reuses the log and when it closes, and a backup's checkpoint runs beside the wallet's sync, so either may get the only report |
| `synchronous = FULL` | The commit would see its own failure, but readers would wait for each sync, and the checkpoint would still drop its error |
| A layer under SQLite that sees every sync and read | Built, as `FileGuard`. No caller can drop what it remembers. The tests' disk is a second layer beneath it, so SQLite itself now runs on a disk that fails as Linux does |

I had assumed that a page with a bad HMAC always gives an error. SQLCipher 3 hands SQLite zeros, and the error comes only if SQLite finds them malformed. The last page of a long value has no structure,
so it read as zeros with no error. The guard therefore checks the HMAC itself, which ties `pages.cpp` to the cipher's settings. Those were part of the format already.

## Whose log is it?

| Option | Verdict |
| --- | --- |
| Move the log aside when the wallet finds its store missing | It misses an operator who replaces a damaged file, or who does not start the wallet in between |
| Refuse a log beside a file that has a backup's mark | A restored wallet that crashes before its first checkpoint looks just the same. A plain copy has no mark |
| Count checkpoints in the header | Marking a backup moves its count to that of the live log |
| A random stamp that names the one before | Built. It is in page 1, which can be read without SQLite and is whole even when a checkpoint was cut short |

A new stamp must follow every checkpoint, so the wallet now runs them itself, before the write that finds 500 pages in the log. A store of an earlier release gets its first stamp, and a checkpoint, when it is opened.
Otherwise its first log would fit every backup from before the upgrade.

## On a real disk

A wallet on ext4 over a thin volume took 5,185 requests across 90 rounds of load, some with a backup under way. In 57 rounds its syncs were failing. Each round ended with a stop, a kill,
a power cut, a remount or a drop of the store's cached pages. No acknowledged request was lost, and no start was taken for a restore.
In many of those rounds ext4 itself had turned read-only or could not read the failed blocks. The wallet then refuses to start until the volume is mounted again.
