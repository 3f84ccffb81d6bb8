# CORE-13: a log that was lost with its mark, or cut short, passed for a whole one

**Found by** the trial of the validators' core.

**How it showed.** As LOSS-5, with `newest-log-N` removed too, or with the newest segment cut short as by `fsck`. After a truthful `max-old-disks 0`, a confirmed spend was reversed.

**Cause.** An empty log was taken for a new one, whatever else the folder held.

**Fix.** A disk whose log has no term is blank if it has a seal that consensus closed, or a file of seals that no index lists yet. A group's member always has a term unless it is blank, so it needs no such witness.
`Recovery.ADiskThatHasLostItsLogAndTheMarkOfItIsBlank` and `MemberDisk.OneThatHasLostItsLogAndTheMarkOfItIsBlank` failed before.

**What failed.** The first fix looked only at the newest durable seal. It passed its unit test and failed the trial's script, since a young ledger's seals are written long before they are synced.

**Cost.** A new validator that fetches seals and dies before its first write to the log comes back blank.

## A log that is cut short

**Cause.** Its bytes are those that a power cut leaves while the frame at the cut is being written. So no rule that reads the log can tell.
A seal beyond the log's end is no witness, since a validator that catches up saves seals before its log says so.

**Fix.** `newest-log-N` now says where that segment ends, and is synced after each group and before its acknowledgement. A log that ends earlier is damaged, so a bad bit in the last group shows too.
[A witness for a log's end](../a-witness-for-a-logs-end.md) has the options, and what is left.

**Cost.** Each group takes two syncs in place of one.

**Tests.** `Log.ANewestSegmentThatIsCutShortIsDamage`, `ABadBitIsReportedEvenInTheLastGroup`, `AGroupThatARestartFindsIsGuardedToo` and `ABadMarkIsNoFaultAndIsMadeAgain` failed before.
`NoRunOfKillsPowerCutsAndFailedSyncsIsTakenForDamage` and `TheMarkOfAnotherLogSaysNothingOfThisOnesEnd` guard against a false alarm. The trial's script with `cut` failed before, and now finds the validator blank and the spend kept.
