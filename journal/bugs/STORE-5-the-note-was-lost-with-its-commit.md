# STORE-5: a lost last block of a wallet's log dropped a request in silence

**Found by** the storage trial.

**How it showed.** After a crash the last 4 KiB of `wallet.db-wal` read as zeros. The wallet was ready, and the last request that it had acknowledged was not found.

**Cause.** The note that vouches for a synced commit lay in the same block as that commit's end.

**What failed.** The first fix moved the note one frame further on. A log that was cut short or removed still took the note with it, and left the very bytes that a power cut before that commit's sync leaves.

**Fix.** The note is gone. A file of its own, `wallet.db-mark`, says how many frames the log must have, and is synced after each commit and before its answer. A wallet whose log has fewer counts as restored.
A member of a group no longer calls its log damaged after a plain power cut, since the mark tells which commits were synced. [A witness for a log's end](../a-witness-for-a-logs-end.md) has the options, and what is left.

**Cost.** Each commit takes two syncs in place of one, each checkpoint two more, and a wallet keeps one more file open.

**Tests.** `DatabaseFaults.ALogThatIsCutShortIsReportedAsLostWrites`, `OnlyALogThatIsLostIsReportedAfterAKillOrAPowerCutAtAnyStep` and `test_a_log_that_was_removed_counts_as_a_restore` fail without the mark.
The second also fails if the mark is written before the log's sync, or if either stage of a checkpoint is left out. `NoFailedWriteOrSyncIsTakenForALoss` and `AMarkThatIsOutdatedOrBadIsNoFault` guard against a false alarm too.
