# OPS-42: the check of a backup called two kinds of bad one whole

**Found by** the tester of the fixes of groups and backups.

**How it showed.** A `wallet.db` of one byte passed. So did one with a page from an earlier backup of the same wallet, as a copy that is overwritten in place may leave. A restore from that had the right balances, and 8 of its 21 entries of history.

**Cause.** SQLite takes one byte for a new store. And each page is authenticated by itself, so an earlier page in its own place is sound.

**Fix.** A backup with no version is refused. `DatabaseFaults.TheCheckOfABackupWritesNothingAndNoticesAShortFile` failed before.

**Still open.** Noticing the earlier page needs a checksum of the whole file beside it, which backups of earlier releases lack. It has not been built. `DatabaseFaults.ABackupWithAPageOfAnEarlierOneFailsItsCheck` is expected to fail.
