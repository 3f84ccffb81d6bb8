# LOSS-7: two running copies of one validator accepted a nullifier twice

**Found by** the tester of the known bugs.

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
- Saving the newest rejoins with the log's base would change a record that 0.3 must read after a step back, and would not reach a node that fetches seals.

**What is left.** Seals hold no rejoins. A node that has just skipped entries by fetching seals knows no newest start until the leader logs them again, which it does as the log is next dropped.
If that node is cut off in that moment with an old copy that it then needs for a majority, it believes the copy. So does a node of an earlier release. Doubting every start that is not known would close this,
but a lagging follower could then never make a majority with a node that had fetched seals, so the loss of one validator of three would stop the ledger. Closing it wholly takes rejoins in the seals, which is a new ledger format.

**Cost.** Under load, one more small entry for each validator whenever the log has been dropped past the last. If both copies keep running and take each other's connections, they may take turns, which is safe.

**Tests.** `Recovery.AFrozenMachineThatWasReplacedCountsForNothingWhenItWakes` and `Recovery.AnOlderCopyHaltsForAsLongAsTheNewerOneAnswers` failed before the fix.
Storms now have second copies, as in `Storm.SecondCopiesOfANodeKeepEveryPromise`. Of 500 such storms of three nodes, 10 failed before the fix. After it, 10,000 each of three, four and five nodes passed.
`Recovery.AFrozenMachineCountsForNothingWithOneThatHasJustFetchedSeals` shows what is left, in the consensus core alone, and is expected to fail: a commit is reversed.
Since [NODE-30](NODE-30-a-survivor-that-had-fetched-seals.md) a validator asks for the rejoins that it skipped, so that moment is about one round trip. In that test the node had known the new start before it fetched seals, so keeping what it knew might close that case. That has not been tried.
