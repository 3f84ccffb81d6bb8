# EPOCH-7: a recovery with seven blank disks of nine may not commit

**Fixed. Found by** the author of EPOCH-5's test, as one more form of this bug.

**How it showed.** Seven of nine validators with coded history lost their disks, and all nine installed the act. In two of three runs, and in both on release 0.5, the status then said that the cluster cannot commit, and named no cause. It was watched for 30 s, and once for 120 s, after which the seven were still at seal 1. The survivors logged that too few validators give their shards.

**Cause.** With the history gone, an empty disk can only take a snapshot. It did so only if a certificate covered the seal that recorded the snapshot. Certificates are saved up to two seconds late, so the survivors' snapshot was often among the act's uncertified seals, and the new epoch could certify nothing without the empty disks. Reading the code for more such waits gave three others.

| Wait | Fix |
| --- | --- |
| The snapshot is newer than every certificate | The act's last seal proves it, once as many voters say that they are past that seal as must vouch for the nullifiers. Each of them has judged the act's seals again, so this takes no drafter's word |
| A survivor is behind the lost history. It counted among those that must vouch, and could never show that its own seals were the ledger's | The act counts only those that can get the state, and tells the banks. Such a survivor sets its seals aside and takes a snapshot. The draft no longer counts shards that it cannot have |
| Only the leader has a snapshot that the others can vouch for, and it offers none | It offers one while nothing is being certified |
| Returning validators count as joiners, whom nobody asked for shards | They are asked |

After a recovery, an empty disk also prefers a snapshot however small the history is. `AnEmptyDiskTakesASnapshotHoweverSmallTheLostHistoryIs` has a history of empty seals, and fails without that.

**Tried, and not kept.** We first made each checkpoint wait for a saved certificate, which passed the same test. It cannot help a disk that release 0.5 wrote, or a survivor that was fetching seals, and it adds a sync to each checkpoint.

**What was left.** A survivor that was behind waited for the returning validators, if the history could be decoded only with their shards. That could stop the whole ledger, which is [EPOCH-15](EPOCH-15-a-recovery-waits-for-the-returning.md).

**Tests.** `NewEpoch.GoesOnFromASnapshotThatWasSavedJustBeforeTheDisaster`, `GoesOnFromTwoSurvivorsOfWhichOneNeedsHistoryThatIsGone`, `GoesOnThoughOnlyTheLeaderHasASnapshotToGive` and `ReadsHistoryFromTheShardsOfThoseThatHaveYetToVoteAgain` were each seen to fail without their fix. `TakesNoUncertifiedSnapshotOnTheWordOfFewerThanSurvived` guards the first. `bug_EPOCH_5_*` now waits until all nine serve.
The tester's script with added validators passed even before these fixes, since an earlier one let two survivors vouch for a snapshot.

## Relays and wallets

**Fixed. Found by** the tester of recoveries.

- A relay that had followed a lost change of the validators, and then restarted, had nothing that vouched for the banks, and so never took the act. It now saves their hash beside its set. `bug_EPOCH_7_a_restarted_relay_*` tests that.
- A wallet whose whole epoch was passed over by a second act waited for a contradiction that might never come. It now sees from the chain of acts that it must read again. Only the tester's script covers this.

A request for a contract whose deployment was lost stayed pending for a day, in case the banks deployed it again. It was then dropped, which stopped the wallet for a second confirmation.
It is now dropped once the wallet has caught up, so it is listed before the first one. `ARequestForALostContractIsListedAsDroppedBeforeTheConfirmation` was seen to fail without that. The cost is that a clerk must enter it again, even if the banks deploy the contract a minute later.
A request that needs a lost format still waits its day, since that may be every loan of a bank. If it is then dropped, it is listed, and the wallet does not stop.

**The tester of the fix** only read it. Its test asserts the same, and waits up to 120 s where it waited 20 s for the failure.

**The tester of the fix** of the blank disks ran eight recoveries of nine real validators, with two to four survivors, and half of them on disks of release 0.5. Seven committed within seconds, and the eighth showed EPOCH-15. The staged test gained a check, and lost none. Where a survivor is behind, fewer disks now vouch for the nullifiers than before, and it may be one. The act and the manual say so.

**The tester of the fix** of the lost contract only read it and its new test.
