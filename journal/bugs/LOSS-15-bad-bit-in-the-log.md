# LOSS-15: one bad bit in the write-ahead log dropped later requests in silence

**Found by** the tester of the libraries and Linux.

**How it showed.** After a kill and one flipped bit, 196 of 200 requests were gone, and the wallet said `ready`.

**Cause.** SQLite takes the first bad frame for the end of the log.

**Fix.** The log is read before SQLite sees it. A wallet syncs each commit before it writes the next, so a power cut can tear only the last. Two commits at or after a bad frame
therefore mean damage. The wallet logs it, checks the rest of the store, and counts as restored. It first moves `data.generation` far ahead, so that a crash at that moment cannot hide the loss.
If a checkpoint had already begun on that log, none of it is replayed, since a part would undo some pages and not others.

**Limits.** Damage within the very last commit looks just like a torn write, and still passes in silence. Telling them apart would need a second synced write for each commit.
A member of a group does not sync each commit, so it may log the warning after a plain power cut. It gets the writes back from its group.

**Cost.** Each start after a crash reads the log once more.

**Tests.** `DatabaseFaults.ABadBitInTheLogIsReportedAsLostWrites` and `APartOfALogIsNotReplayedOverItsOwnCheckpoint` fail without the check, and `test_a_bad_bit_in_the_log_counts_as_a_restore` fails on 0.3.
`ATornLastCommitIsNotTakenForALoss` guards against false alarms.
