# LOSS-7: two running copies of one validator accepted a nullifier twice

**Fixed.** Validators of earlier releases are refused, and [seals now hold the starts](../signed-votes.md#starts-in-the-replicated-state). The rest is the record of the earlier fixes.

**Found by** the trial of the known bugs.

**How it showed.** Of three validators, B froze and was replaced. The old B woke in a split network and reached A, while the new B reached C. Both sides confirmed a spend of the same nullifiers.

**Cause.** A sender's word that it was trusted was believed under any nonce, though the log had a later rejoin of that node.

**Fix.** The log keeps each node's newest rejoin, also past compaction. It is in the consensus core, so wallet groups have it too.

- A candidate counts the vote of any other start as recovering at best, and a leader counts none of its acknowledgements.
- The leader tells such a start that it is superseded, in the field that otherwise says where its rejoin committed. Earlier releases ignore that value, so no message changes.
- A start that is told so, or that reads a later rejoin of its own id, halts. It shows that as its problem.
- The leader logs the newest rejoins again as they are compacted away, and after each new one. Otherwise a node that restarted would not know them.

The new copy's rejoin is on a majority without it. Any later quorum meets that majority, so whoever can lead has the entry, and does not count the old copy.

**What was tried.**

- Halting for good fails: a late acknowledgement from a dead start can put its rejoin after the living one's. So a halted start watches the age of the leader's contact with its id, and rejoins under a new nonce once that shows that no other copy answers.
- Ignoring a superseded vote altogether was safe, but 9 of 3,000 storms never recovered. The survivor was needed to elect the leader that would have told it.

**The second fix.** Seals hold no rejoins, so a node that had just skipped entries by fetching seals knew no newest start. Cut off with an old copy in that moment, it believed the copy, and a commit was reversed.
A node that restarted after it had dropped a rejoin, and before the leader had logged it again, had the same gap.

- A log that has skipped refuses every `Append` until it has `NewestStarts` as of its base. A refusal already says where to resume, so the leader answers each one with the starts as of there, and a lost message is made up for.
- Until then the node does not lead. Its log ends at a commit, so any quorum has a voter that held that entry and can lead in its place.
  It leads only if every voter supports it and will rejoin, which a new wallet group needs, or on the operators' word about old disks.
- The starts are saved with the log's base. They are in a record of their own, at index zero, which release 0.3 passes over.

**Not chosen for it.**

- Keeping what was known through the fetch passes the first test. But of five nodes, one may skip the new copy's rejoin without ever holding it, and would then vouch for the old copy.
- Starts that come with the leader's offer stop short, since a fetch goes on to a peer's newest seal. Starts that come with the seals would need two more protocols to change, for snapshots and for a group's copies.
- Doubting every start that is not known, and nothing else, stops the ledger once a log has grown past its skip. Holding that log at the skip is what makes the doubt free.
- We first thought that only rejoins in the seals, and so a new ledger format, could close this.

**What is left.** A node of release 0.3 believes an old copy. So may one of this release that skipped entries under a leader of 0.3, or has a disk from 0.3, until a leader of this release has logged the rejoins again.
A node that leads without the starts on the operators' word does not know those of the voters that are away.

**Cost.** Under load, one more small entry for each validator whenever the log has been dropped past the last. If both copies keep running and take each other's connections, they may take turns, which is safe.
The second fix adds a kind of message, sent only in answer to a refusal, and about 20 bytes for each node whenever the log's base is saved.

**Tests.** `Recovery.AFrozenMachineThatWasReplacedCountsForNothingWhenItWakes` and `Recovery.AnOlderCopyHaltsForAsLongAsTheNewerOneAnswers` failed before the fix.
Storms now have second copies, as in `Storm.SecondCopiesOfANodeKeepEveryPromise`. Of 500 such storms of three nodes, 10 failed before the fix. After it, 10,000 each of three, four and five nodes passed.

Without the second fix, `Recovery.AFrozenMachineCountsForNothingWithOneThatHasJustFetchedSeals` and `AFrozenMachineCountsForNothingWithOneThatSkippedItsSuccessorsRejoin` each reverse a commit,
and `ARestartForgetsNoStartThatWasCompactedAway` fails. Storms now also check that a leader knows a start of every voter that has rejoined, and three of the storm tests fail that check without the fix.
With it, 10,000 storms each of three, four and five nodes passed, with copies and without. Real validators of 0.3 and of this release fell behind under each other's lead and caught up, and 0.3 opened a log with starts.

`Election.SealsThatArriveDuringACampaignEndIt` had a log that had just skipped win with two trusted votes, which is this bug. It now checks that those votes do not elect it, and that two recovering ones do.

`AReplacedValidatorThatWakes.ConfirmsNoSecondSpend` runs both copies as whole validators. `ConfirmsNoSecondSpendAfterALeaderOfAnEarlierRelease` shows what is left, and is expected to fail:
a follower has skipped entries under a leader that speaks as 0.3 does, and both sides confirm a spend of the same nullifiers.
