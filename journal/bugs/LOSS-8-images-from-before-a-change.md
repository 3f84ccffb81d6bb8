# LOSS-8: two old disks of five reversed a spend

**Fixed** by [the bound on old disks](../bound-on-old-disks-in-the-core.md). Within it no such disks elect anyone, and beyond it each side keeps its history. The tests are `OldDisksAcrossAChange.*`.
The rest is the record of the earlier fix, most of which has been deleted with its tests.

**Found by** the trial of the known bugs.

**How it showed.** Three founders became five while A was down. B and C were then put back from images from before the change. A, B and C elected a leader as the old three, with the joiners up, and a confirmed spend was reversed.

**Cause.** A quorum is judged by the set in the log. Two old disks are a minority of five, but not of the three that their logs named. The joiners did pass on the signed, newer set, and consensus took no notice.

**Fix.** An update of the set is passed on only once it has committed. So a validator that knows of an update which neither its seals nor its log has is missing a committed entry, and it neither campaigns nor leads.
That costs no election, since such a node could never rightly win one. It learns of updates in three ways:

- A copy of `validator-set` lies beside the keys, so putting back the data folder does not take it back.
- A voter that is missing an update sends it to each candidate ahead of its vote.
- After a start on a used disk, a validator listens before it campaigns, so that joiners that are up can connect. One second [was too short](CORE-14-joiners-that-redial-slowly.md).

**Not chosen.** Requiring a quorum of the newer set as well would stop a cluster whose joiners die between being named and voting.

**What is left.** If a quorum of the old set comes back with its keys' folders as they were, and everyone who knows better is away, then every running machine is byte for byte as it was before the change. They had to commit then,
so no rule can stop them now. Once they hear of the change they stop leading. An image from the moment between the update that names the new voters and the entry that changes them also passed, since its log has every update, until the fix of CORE-14.

**Cost.** After a stop of all, commits resume only after the listening. A cluster that is put back as a whole, on purpose, to before a change also needs `keys/validator-set` removed.

**Tests.** `ChangingValidators.TwoDisksOfFiveFromBeforeTheChangeReverseNothing` failed before the fix. `test_founders_on_data_from_before_a_change_wait_for_the_joiners` has real processes and the file beside the keys.
