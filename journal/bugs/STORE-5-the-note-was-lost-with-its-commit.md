# STORE-5: a lost last block of a wallet's log dropped a request in silence

**Found by** the storage tester.

**How it showed.** After a crash the last 4 KiB of `wallet.db-wal` read as zeros. The wallet was ready, and the last request that it had acknowledged was not found.

**Cause.** The note that vouches for a synced commit lay in the same block as that commit's end.

**Fix.** The note lies one frame further on. There it can outlast the start of a later write, so it now says how many frames were synced.

**What is left.** Damage that takes the commit and the note, or cuts the log short, leaves the very bytes that a power cut before that commit's sync leaves. No rule on those files can tell the two apart.
`DatabaseFaults.ALogThatIsCutShortIsReportedAsLostWrites` is expected to fail.

**Cost.** The log's file is one frame longer.

**Test.** `DatabaseFaults.NoLostBlockOfTheLogDropsACommitInSilence` failed before the fix.
