# NODE-20: unreadable seals and one validator that was behind ended a coded ledger

**Found by** the core trial.

**How it showed.** Seven validators with coded history restarted while reads of `seals-*` failed for 150 s. No byte was harmed. One had a new disk, or had been down for 20 s.
After two minutes each started with "damaged" recent seals, heard that one peer lacked them too, and removed its checkpoint and nullifiers. Nothing committed again.

**Cause.** A validator destroyed what it could not read, or could not use for that reason, in the belief that others could replace it.
[NODE-1](NODE-1-a-passing-read-error.md) and [DISK-4](DISK-4-long-read-errors-on-nullifiers.md) had each made that guess better, and each was got round.

**Fix.** A wrong guess now costs only time. The checkpoint is renamed to `kept-checkpoint-N`, which also keeps the runs below `N`, through any rebuild or snapshot.
Each start takes it back, if it is newer than the one in use and everything that it needs can be read. It is removed once a checkpoint at the archive's end is durable.
A validator that lacks seals and gets none tries its own disk every three seconds, and starts again once that would get further. DISK-4's rule about seal 1 is deleted.
One failed read of `snapshot` also ended its offer until the next segment. The scrub now tries it again.

**Every place that removes or cuts a file after a failed read** was gone through:

| Place | Now |
| --- | --- |
| The checkpoint, at a start or for a recent seal | It is kept |
| Runs that no checkpoint lists, and all runs before an import | Those of the kept checkpoint stay |
| The checkpoint in use, before an import | It is still removed. It was readable, and is older than the sender's |
| The newest index, and the seals past it | [NODE-21](NODE-21-menders-that-gave-up-too.md) |
| The whole archive, before a snapshot | Unchanged. It ends before the snapshot's seals, and a failed read no longer shortens it |
| A test ledger that has lost filler | Unchanged, for the same reason |
| Shards, segments' descriptions and `repair-N` | Unchanged. Only a checked copy replaces one, atomically |
| The log and `identity` | Unchanged. NODE-1's count is sound for them, since it counts just the disks that have them |

**Not chosen.** Counting only peers with their whole history would have been a third guess. Renaming the runs too would not be atomic.
Removing a kept checkpoint on a full disk would bring the bug back on shared storage that is both full and unreadable.

**Cost.** While a validator makes its nullifiers again, its disk needs room for two sets, even if the old one is truly damaged. That includes the rebuild of a checkpoint of version 1.
Each start meanwhile may read the kept runs through, and so may a validator that is stuck, for up to half of one thread's time.

**What turned out wrong.** The first two forms of the test passed without the fix: the one that was behind either had a snapshot that was new enough, or was busy fetching one and never said what it lacked.
At first every checkpoint that failed was kept. On real processes a validator whose runs stayed unreadable then kept one more set for each snapshot that it fetched, and would have filled its disk.
So only the first is kept. A later one is a copy of what a peer has, or was made from seals, none of which is dropped meanwhile.
The first storms made every new file unreadable too, which hid NODE-21, since the emptied index then kept its validator from voting. They now do both.

**Tests.** `LongReadErrors.UnreadableSealsAndOneThatIsBehind*` and `ALoneValidatorGoesOnWithNoRestart` fail without the fix, and so do 3 of the 20 seeds of `AnyStormIsFollowedByCommits`.
The six seeds of its coded twin pass either way. `StoredLedgerTest.ACheckpointThatCouldNotBeRead*`, `AKeptCheckpoint*`, `OnlyTheFirstCheckpointIsKept*` and `ASnapshotIsOfferedAgain*` cover the store.

On real processes the trial's three scripts commit again. So does a run with no operator, in which 5% of all reads failed at seven validators for 330 s: all seven were without a checkpoint at once, and all were ready 4 s after the fault.
With 5 million nullifiers, errors on the runs that came to one validator after another also ended in commits. Larger sets were not tried.
