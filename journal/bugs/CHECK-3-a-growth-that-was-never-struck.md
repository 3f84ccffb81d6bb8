# CHECK-3: the simulator never struck a growth of the validators

**Found by** the review of what release 0.5 had weakened. This is the part of the row about `tests/sim/change_faults.cpp`.

**How it showed.** After three founders became five, the simulator put two of them back only in half of the seeds, and only if both joiners held every commit. Since [PEER-4](PEER-4-two-old-disks-of-five-reversed-a-draw.md) it put back none: it waited for a growth without the third founder, which no longer ends.

**Fix.** That founder is now started once the change waits for it. As soon as the growth has ended, with or without it, any two founders go back to their first disks, and the other three validators lose power. In half of those seeds the files beside the keys go back too. That is the whole bound that five have, with no condition.

Seeds 1 to 1,000 of three validators pass. With the rule from before PEER-4, which is now a planted bug, seed 21 loses a commit.

**What failed.** We first started the founder at a random time. The growth then seldom came before that, and 1,500 seeds passed with the old rule.

## A test that passed by luck

`Snapshot.AValidatorThatTakesOneStillCountsInTheQuorum` failed with 4 of 20 other random streams, and a change of timing elsewhere made its own stream one of them. A validator that had just become ready took a call, then applied a seal that it had fetched earlier, and answered `unknown` to everything that waited.
It now gives up only the batches that it sent before that seal arrived, since no later one can be in it. The test is unchanged, and passed with all 20 streams. Going by the end of its log did not help, since the log can be behind a fetched seal.

**The tester of the fix** read the change, and ran no sweep of it. No check of the simulator was touched, and the fault is harsher, since two founders now always go back. The case in which only one goes back is gone, which the random faults can still make.
