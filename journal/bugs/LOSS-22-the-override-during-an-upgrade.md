# LOSS-22: during the upgrade, the runbook's count for an override was too low

**Found by** the tester of the operator's tools.

**How it showed.** All five validators stopped while one or two still ran 0.3. One came back from an image, one blank, and one stayed away. The operators gave the count 1, as the runbook said. A validator of 0.3 was elected, and a confirmed draw was lost, in 6 runs of 6.

**Cause.** The fix of [LOSS-6](LOSS-6-blank-disks-and-the-override.md) adds the blank disks to the count, and the runbook stopped asking for them. But only the candidate judges its quorum, and 0.3 takes the greater of the two numbers.

**Fix.** The step was wrong. The runbook and the upgrade steps now say to count blank disks while any validator may run an earlier release. With that count the tester's cluster waited for the missing validator, in 3 runs of 3.

**Cost.** A validator of 0.4 counts such a disk twice meanwhile, so the cluster may wait for one more validator than it needs.

**Test.** None. The fault is in a released program, which the tests do not build.
