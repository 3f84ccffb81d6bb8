# VAULT-2: after a recovery, validators crashed, stayed behind or never voted again

**Found by** the tester of the operator's tools.

## A replaced founder died of SIGSEGV

**Cause.** A new disk opens in epoch 0, and then hears of the recovery. Until its replica has closed, it has the new set but keeps the old epoch's keys. `reachable_peers` gave it a joiner for which it had none.

**Fix.** Outside the set's epoch it has no reachable peers, which is true, since it hears nobody there. It costs nothing.

**Test.** `AfterARecovery.AFounderOnANewMachineMeetsAJoiner` died of SIGSEGV without the fix.

## A replaced validator stayed at seal 1 under load

**Cause.** While it awaited the roll of those who could give a snapshot, it dropped replies and left their requests open. No request expired while bodies kept coming, and on a busy ledger they always do.

**Fix.** A dropped reply ends its request, and bodies put a request off only for a bounded time. On a link so full that a reply waits longer, the seals are asked for twice, and the patience then doubles.

**Tests.** `AfterARecovery.ANewMachineCatchesUpUnderLoad` and `ARequestForSeals.IsSentAgainThoughBodiesNeverStopComing` failed without the fixes. The first showed nothing until its bodies came later than their entries, since only bodies that were asked for count.

## Returning validators never voted again

**Cause.** The act promised that four returning validators would vote beside its three. But an epoch's smallest set limits its growth, here to six, and the draft never looked at that.

| Option | Result |
| --- | --- |
| Exempt returning validators from the limit | The script passes. But three disks of seven, old or blank, could then start the act's small set again and reverse commits, which is PEER-4. Not taken |
| Refuse such a draft | Built first. `NewEpoch.ReadsHistoryFromTheShardsOfThoseThatHaveYetToVoteAgain` then failed, which shows that history may need the shards of more returning validators than may vote. The banks would also have to choose before they know which machines return |
| Keep them all, and have the act say what will happen | Taken |

**Fix.** The act says, to the drafter and to each bank that signs, that these cannot all vote, and how many the banks must remove. The rest then vote. Its format is unchanged, since the limit follows from its terms. If an earlier and lower bound on old disks makes the true limit smaller than that, the draft refuses.

**Cost.** Seven validators that recover with three or four have six afterwards. To keep seven, five must answer the draft, and blank machines count.

**The script** `returning_validators_never_vote_again` can no longer set its case up, since it needs the false sentence. The tester's notes allow this outcome. `ReturningValidators.VoteAgainJustAsTheActSays` holds the act to its word for three, four and five voters, and `AreRefusedIfAnEarlierBoundWouldMakeTheActsWordFalse` covers the refusal.

**What is still open** shows in `OpenBugOfValidators.AllSevenVoteAgainAfterARecoveryByFour`, which is expected to fail.
