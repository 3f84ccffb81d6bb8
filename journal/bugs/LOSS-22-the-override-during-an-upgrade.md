# LOSS-22: during the upgrade, the runbook's count for an override was too low

**Found by** the trial of the operator's tools.

**How it showed.** All five validators stopped while one or two still ran 0.3. One came back from an image, one blank, and one stayed away. The operators gave the count 1, as the runbook said. A validator of 0.3 was elected, and a confirmed draw was lost, in 6 runs of 6.

**Cause.** The fix of [LOSS-6](LOSS-6-blank-disks-and-the-override.md) adds the blank disks to the count, and the runbook stopped asking for them. But only the candidate judges its quorum, and 0.3 takes the greater of the two numbers.

**A first correction** told operators to count blank disks too during an upgrade. Its trial showed that `pledger status` does not name them, and that a disk can turn blank after the count. The draw was lost in 5 runs of 5.

**Fix.** The runbook and the upgrade steps now say to upgrade every running validator before an override, and to start no older one until commits have resumed. With all on 0.4, the cluster waited for the missing validator in all 5 runs of the two trials.
No program enforces the step. A validator of 0.4 could withhold its vote from an older candidate, but a majority of older ones would not need it.

**Cost.** An override during an upgrade waits for the other operators to upgrade.

**Test.** None. The fault is in a released program, which the tests do not build.
