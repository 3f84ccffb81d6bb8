# EPOCH-5: a wallet erased its notes to read a history that was gone

**Fixed where the ledger has an archive.** Hosts and their wallets now [undo lost seals](../undoing-first.md#going-back-epoch-5) too, and that entry says what is left without one. The rest of this file is as of release 0.6.

**Fixed in part.** The act declares the loss, and the wallet keeps its notes. One that is not hosted also goes on without the old history.

**Found by** the tester of recoveries.

**How it showed.** Seven of nine disks with coded history were replaced. The act gave no warning. A wallet that had read one seal too many erased its holdings, and waited for ever for the first seal.

**Cause.** The draft never looked at the shards. A wallet cannot undo a seal, so it forgets all that it has read and starts again.

**Fix.** The draft counts the disks that stay or are to return against the shards that each segment needs. If they are too few, the act says so, and is written only with `--accept-loss`. It does not ask each disk for its shards, so it misses one that has lost only those.

**Test.** `GoesOnFromSurvivorsThatAreTooFewToVouchOrToRebuildHistory`. It needs a new field, and so was not run against the old code.

## Why the rest is still open in 0.7

It takes four things at once: a recovery, no archive, too few shards of old history, and a wallet that had read lost seals for longer than its undo log reaches. That wallet keeps its store and its balances, and takes no requests.

| Option | Why not |
| --- | --- |
| A log with no limit | The store would grow by every write for good, and a host has 10,000 stores. Any larger limit only moves the edge |
| Keep fewer points of the log as they age | A wallet must read on from the point that it goes back to, and only the newest seals before the lost ones are sure to be whole. So it needs a point near any seal at all |
| Work the earlier state out from the wallet's own rows | This would cure it. A wallet now keeps every row that concerned it, and a note's earlier path follows from its present one and the tree's frontier at the recovery. But stores that 0.6 wrote lack the rows that they received, and it would be a third way of going back, for full, light and hosted wallets. It is not built |

## The wallet's part

Before it erases anything, a wallet makes a `DryRun`: it fetches and checks the scan files that a restore would need, up to the new epoch. Meanwhile it takes no requests, and its store stays whole. A hosted wallet waits until its host has read that far.
This doubles the scan files that a wallet fetches after it has read a lost seal. Asking for a few sample seals would be cheaper, but would miss one lost segment, and hold up a late member for seals that it does not need.
`NothingIsErasedWhileTheHistoryCannotBeRead` and `bug_EPOCH_5_*` test it.

## Going on without the history

The store now keeps an [undo log](../turning-back.md#undoing-the-lost-seals). When the dry run is stuck, it tries again from a state before the lost seals. Only if it gets from there to the new epoch does the wallet put that state back.
`WithoutOldHistory` and a third of the seeds of `RecoveredHistory` test it, and the first was seen to fail while the wallet found no such state. `bug_EPOCH_5_a_wallet_goes_on_*` does it on real processes.

**Cost.** Each write to a table that may have to go back costs one more read, and its old value is written again. The store grows by up to 64 MiB. The time was not measured. Such a recovery waits 30 s for the history before it goes back.

## What is left

- A hosted wallet still waits for as long as the history is gone, which `AMemberGoesOnThoughARecoveryHasLostTheOldHistoryToo` shows. The host would have to go back itself, and keep the mail that its members have read. That was read, and not tried.
- So does a wallet that had read lost seals for longer than its log reaches, or under release 0.5, or that needs one of the 50 seals before them. `UndoReach` has a test that is expected to fail for a day of lost seals, and one for more writes than the log holds.
- History that is lost after the dry run is not noticed, nor is a stretch that a host skips for itself and fetches later for a member.

**The tester of the fix** reran the scripts of this row, which pass, and tried no other form of it.

**The tester of the fix** saw full, light and hosted wallets pass the dry run and go on. Its test lost only its mark. Lost history was not staged again.

**The tester of the fix** of going back ran one recovery twice from the same disks, with and without the old history. Two banks and a light or a full borrower had loans, returns, reversals, cuts, pledges and sales, and some runs killed each wallet as it went back. Fourteen routes gave the same answers both ways, apart from the newest certificate, and a request that awaited approval stayed.
A group that lost leaders, stores of release 0.5, a restore within the lost seals and a real fork went back with the right books, and so did two recoveries in a row. It found [EPOCH-17](EPOCH-17-going-back-kept-lost-acts.md), [EPOCH-18](EPOCH-18-going-back-replaced-a-second-copy.md) and [EPOCH-19](EPOCH-19-no-margin-after-history-is-lost.md). The log's size and cost were not measured.
`NothingIsErasedWhileTheHistoryCannotBeRead` had been turned round to expect `catching_up`, though its case is still open: the missing seal is one of the last before the lost ones. It has its mark again, and the README names that case.
