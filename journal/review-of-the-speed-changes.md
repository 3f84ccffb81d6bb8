# A review of the speed changes of 0.5

Several changes saved time where money or durability is at stake. They were read against the README's promises by a reader who wrote none of them, and tested where no test reached.
The review found one leak of privacy, and no lost data or wrong answer.

## A merge showed that a transaction had been full

`RelayView.AFullTransactionLooksLikeASingleRequest` once failed one run in five. A lone full transaction cut its change into [pieces](pieces-for-a-rush.md), and the timer for merges sometimes fired within the test's five seconds.
Ending the rush for a lone transaction made it pass 400 runs of 400, against 41 of 50 with that undone.

That only put the merge off. The transaction counted its own requests as a later job's, and so still cut too many pieces, which the wallet merged once it was dormant.
The test now also requires that no proof follows in ten minutes, and failed at once. A lone transaction now plans for no later job. What that costs a rush was not measured.

## What held

| Change | What could go wrong | Why it does not | How we know |
| --- | --- | --- | --- |
| Pieces | A piece is taken for the whole, takes the remainders, or is spent twice | An input is always one piece, and the count is in the commitment. The whole has no nullifier of its own | `Attack.TakingMoreFromAKeptPieceThanItsShare`, which fails if the relation counts the whole |
| | Copies or restores miscount | The own box has the count, and each spent piece's index | `WalletRestarts.CopiesAndRestoresAgreeOnChangeThatWasCutIntoPieces`, on 40 seeds: two racing copies with power cuts, then a full and a light restore |
| | Extracts or the audit miscount | Extracts use the wallet's reader and state only requests. The audit opens no note | Read |
| Hosted stores | A power cut or a failed sync loses an acknowledged write | A descriptor stays open until its writes are synced, and a store that has a log or a mark is always settled | No test of disk faults had run on such a store. All 37 passed on one, and seven now always do. One fails if a leftover log is not settled |
| | The log's name or the flag `awake` is not durable | SQLite syncs the folder with the first write's mark and log | A trace of system calls |
| | Writes that wait 30 s, or dropped mail, are needed | Replies wait for their writes, and mail can be read again from the ledger | Read |
| One shard each | A rebuild is wrong, or a segment of 0.4 cannot be coded again | The code's rows do not depend on the number of shards, and a rebuild checks all `k` hashes | Read |
| Thinned filters | A spent nullifier is missed | Fewer lanes only let more lookups through | Read |
| Ids from digests | Two statements share an id | The leaf, the anchor, the transcript and the keys cover every field | Read |
| Intake and the origin's replay | A repeat commits twice, or an uncommitted entry is replayed | Replay still judges every record, and the leader tells an origin only of commits | Read |
| The cursor's own row | An older cursor is read | Only `Bookmark` reads either row. 0.4 would, so a store cannot go back, and a group upgrades together | Read |
| Fewer reads back | The mark names an old log | Every checkpoint makes the mark read the id again | The tests of disk faults |

## Two faults of hosted stores

Both came from reading. A test in `AnyDatabaseFaults` then showed each on a hosted store, and on no other.

| Fault | Now | Cost |
| --- | --- | --- |
| SQLite ignores a failed sync of a folder, and a store that was closed cleanly had no other. A power cut could then have lost the log's name | The first write syncs the folder itself, and a failure ends all writes | One more sync for each opening that writes, which was not measured |
| A store opens files during a sync. With no descriptor to spare just then, it took no write until it was opened again | It waits up to 5 s for one. Keeping them open would undo the point of brief files | After a longer shortage the host [opens it again](hosted-wallets.md#a-long-lack-of-descriptors). Nothing acknowledged is lost, and connections get only three quarters of a host's descriptors |
