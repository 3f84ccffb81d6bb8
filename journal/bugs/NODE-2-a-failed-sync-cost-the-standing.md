# NODE-2: a sync of seals that failed cost a validator its standing

**Found by** the core trial.

**How it showed.** One of three validators was down. Another's thin pool was full for a moment, while the kernel wrote back its seals. It started again from its disk as *recovering*, and commits waited for the absent one.

**Cause.** Only a snapshot kept the `order::Continuity` of [CORE-1](CORE-1-a-snapshot-cost-the-standing.md), and only if every write of the log had finished, which is rare on a failing disk.

**Fix.** A replica that ends for a disk's error or for damage leaves its continuity too. It names the last entry that was synced, since nothing later was promised, and the next core takes it only if its log has that entry and the same vote.
A validator that diverged or was stranded still rejoins.

**What stays.** One whose vote was not yet synced rejoins, though [a snapshot now waits for that](NODE-63-a-snapshot-began-before-a-term-was-saved.md). A lowered `max-old-disks` is forgotten with the replica.

**Cost.** None.

**Tests.** `PassingFaults.ASyncOfSealsThatFailsCostsNoStanding`, `AFailureToSaveSealsCostsNoStanding` with a failed write, and `NullifiersThatCannotBeRead*` with a write unfinished. All three fail if no continuity is left.
`PassingFaults.ADiskThatComesBackOldFromAFailureIsNotTrusted` guards the other side.
