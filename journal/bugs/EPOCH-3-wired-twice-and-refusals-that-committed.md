# EPOCH-3: a clerk was told twice to wire, and a refused draw committed

**Fixed.**

**Found by** the testers of recoveries and of known issues.

**How it showed.** `wire.by` was `you` before and after a recovery: when the payer was admitted again under another number, at a wallet that was restored from its seed, and at a second copy that had been off. A draw that was answered `refused` committed once the bank had granted more.

**Cause.** The bar on wiring was keyed by the payer's number, and came only from the store's own losses. A refusal was kept only once its seal had been saved.

**Fix.**
- The bar is keyed by the payer's name.
- A store that first reads the ledger after a recovery, is restored then, or knows of another copy, says `unknown` for each payment from before the act.
- A refusal is saved with its draft, which is synced before it is sent. After a recovery it is made again.

**Cost.** One small row for each refusal under way, with no further sync. A request that was drafted as a refusal just before a crash and a recovery is refused, even if nobody had been told. At a bank with two copies an administrator must settle each payment that awaited at the act.

**A payment that was lost too.** A store that never read it took it for a new one when it came again. The payment now [says that it is asked again](../marking-a-payment-that-is-asked-again.md), and such a store says `unknown` for it. `NorToWireALostPaymentThatComesAgain` and `NorOneWhosePayerHadNoAnswerYet` were seen to fail without the mark.

**Tests.** `ReplayedRefusal` and `AStoreThatNeverSawTheLostSealsTellsNobodyToWireWhatAwaitedThen`, which were seen to fail without the fix. Only the tester's script shows the bar by name.

**The tester of the fix** reran the scripts of this row, which pass, and tried no other form of it.

**The tester of the mark** found that it made a true receipt or extract with that payment check as false, since a disclosed entry left it out. The entry's details now have `asked_again`. `bug_EPOCH_3_*` was seen to fail without that.
A bank's wallet of 0.5 and a payer's copy of 0.5 both read a marked payment, and that bank accepts it with `wire.by` as `unknown`.
But that copy calls its repeat a conflict, and a wallet of 0.5 cannot check its new receipt. The changelog has the upgrade step. With two copies of 0.6 at each end, all of which confirmed, each loan came back once and nobody was told to wire again.
