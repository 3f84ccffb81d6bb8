# PEER-1: one operator's false snapshot got a second spend certified

**Found by** the tester of the validators' core.

**How it showed.** An operator replaced the nullifiers in its own files by a few made-up ones, each repeated many times. Three replaced machines took its snapshot. With it they were a majority of seven, which certified a second spend, and the sound validators halted.

**Cause.** The only check of a fetched set was the ledger's count and sum of hashes. The sum is linear, so a lattice reduction finds entries for any value in about a second. The fetch also erased the old set before it had checked anything.

**Fix.** A fetched set is written beside the old one. The validator then draws a salt, and takes the set only if half of the voters get the same salted sum from their own. With too few to ask, it replays the certified seals. A giver whose snapshot failed is passed over for a time that doubles. [The design](../vouching-for-nullifiers.md) has the options.

**Cost.** Each snapshot makes every voter read and hash its nullifiers once, at the pace of the fetch. The fetcher needs room for two sets. If half of the voters or more lack sound nullifiers, the others replay all history, where one sound peer used to be enough.

**Tests.** The four of `AFalseSnapshot` use a real forgery. The three that were written before the fix were seen to fail. The simulator's liar forges sets in the same way, and broke `nullifier_once` without the fix in 1 of 500 seeds among 7 or 8 validators.

**Tests that were wrong.** `BadRuns.OneSoundPeerSparesEveryoneTheShards` and `ASoundPeerThatComesBackEndsTheRemaking` required six validators to take one peer's word with every shard withheld, which is this bug. Each now has a sound majority in place of the one peer, and `OnePeersWordDoesNotStandInForTheShards` covers the old case.

**The tester of the fix** wiped validators of both releases during a rolling upgrade of seven with coded history, killed three blank ones again and again as they started, and damaged the nullifiers of five. All became ready, and the audit passed. But a blank validator took peers of 0.5, which cannot vouch, for blank ones. While the ledger committed, it logged that only a recovery could help. A peer that is ahead no longer counts towards that, and `PeersThatHaveTheLedgerButWillNotVouchAreNoReasonForARecovery` was seen to fail without this.

As second reader, the tester found the two replaced tests of `BadRuns` weaker in one way, which the fix requires: one sound peer no longer spares the rest the shards. Their other checks stand, and the new third test requires that the ledger still goes on in that case.

**The second fix.** A set that a validator had taken under 0.5 was never checked, and such victims could vouch for it to a new machine. Each validator now checks any set that may have come from a peer against the seals, in the background, and gives it up if they differ. That is done once after the upgrade if history is coded, and after each snapshot. It reads all history at 16 MiB a second, and keeps its sum, so a later check reads only later seals. The validator serves meanwhile, as it did under 0.5, since to wait would stop every validator for as long. `AFalseSnapshot.ThatAnEarlierReleaseTookIsGivenUp` and `IsGivenUpThoughAMajorityHoldsItAndVouchesForItToABlankDisk` show it.

**The tester of the fix**, of the second one, upgraded seven validators of 0.5 with coded history, one of them wiped before, under load, kills and pauses. Each checked its nullifiers, none raised a false alarm, and a restored wallet had all 1,688 draws. But the saved sum outlasted a recovery that left its seals out. After its next snapshot such a validator took every true set for a false one, and fetched another without end. The sum is now set aside with its seals. `StoredLedgerTest.ASumOfNullifiersIsKeptOnlyWithAllTheSealsThatItIsOf` holds that. The second fix changed no earlier test of this row.
