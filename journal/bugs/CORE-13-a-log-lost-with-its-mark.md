# CORE-13: a log that was lost with its mark, or cut short, passed for a whole one

**Found by** the tester of the validators' core.

**How it showed.** As LOSS-5, with `newest-log-N` removed too, or with the newest segment cut short as by `fsck`. After a truthful `max-old-disks 0`, a confirmed spend was reversed.

**Cause.** An empty log was taken for a new one, whatever else the folder held.

**Fix.** A disk whose log has no term is blank if it has a seal that consensus closed, or a file of seals that no index lists yet. A group's member always has a term unless it is blank, so it needs no such witness.
`Recovery.ADiskThatHasLostItsLogAndTheMarkOfItIsBlank` and `MemberDisk.OneThatHasLostItsLogAndTheMarkOfItIsBlank` failed before.

**What failed.** The first fix looked only at the newest durable seal. It passed its unit test and failed the tester's script, since a young ledger's seals are written long before they are synced.

**Cost.** A new validator that fetches seals and dies before its first write to the log comes back blank.

**Still open: a log that is cut short.** Its bytes are those that a power cut leaves while the frame at the cut is being written, and then nothing later was acknowledged. So no rule that reads the log can tell.
A seal beyond the log's end is no witness, since a validator that catches up saves seals before its log says so. It would also miss the newest commits, and a false alarm at a majority ends the ledger.
Only a second synced record for each group could tell, which would double the syncs of each commit. The usual quorum allows for such a disk, so it matters only to `max-old-disks`,
and the runbook now counts a repaired file system as an old disk. `Log.ANewestSegmentThatIsCutShortIsDamage` is expected to fail.
