# LOSS-9: a backup was mixed with the old write-ahead log

**Found by** the trial of the operator's tools.

**How it showed.** A crash cost `wallet.db`, and the operator put a backup in its place, as the wallet advised. The wallet then lacked committed draws, showed wrong balances, or crashed.

**Cause.** SQLite replays any log with sound checksums over whatever main file is there. The pages had the same key, so they passed.

**Fix.** The first write after each checkpoint puts a stamp in the store's header, which names the stamp before it. A log is replayed only if the main file has the log's stamp or
the one before. Any other log is renamed to `wallet.db-wal.set-aside`, and the wallet counts as restored. This holds for members of a group, and for plain copies of the file.
[The design](../guarding-the-store.md) has the options.

**Limits.** A wrong file passes with a chance of 1 in 65,535. A log that release 0.3 or earlier wrote has no stamp of its own, so the message for a lost store now says to leave the old log out.

**Cost.** One more page is written after each checkpoint.

**Tests.** `DatabaseFaults.ALogIsNotReplayedOverAnOlderCopyOfItsStore` fails without the check, and `test_a_backup_in_place_of_the_store_is_not_mixed_with_the_old_log` fails on 0.3.
`DatabaseFaults.AKillAtAnyMomentIsNotTakenForALoss` guards against false alarms.
