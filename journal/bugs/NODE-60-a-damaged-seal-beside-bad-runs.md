# NODE-60: with bad runs and a damaged recent seal at every validator, nothing committed

**Found by** the core trial.

**How it showed.** Seven validators with coded history restarted while their runs could not be read for 130 s. Each also had one bad byte in a recent seal, of which others had sound copies.
Nothing committed once reads worked, nor after a restart of all. Nothing was destroyed.

**Cause.** A kept checkpoint is taken back only if its recent seals can be read. Without it a validator stands at seal 1, where it neither asked for a later seal nor gave one.

The remaking of [NODE-3](NODE-3-damaged-nullifiers-were-not-mended.md) came after this find, and with it the trial's script passed once. It probably damaged some seals that were in the shards too, and it is enough that one validator can finish.
The fault remained when each validator's damaged seal lay between the coded ones and the seal that recorded them. All seven then replayed up to their own damage, and waited there for good.

**Fix.** A validator that is making its nullifiers again mends such a seal from a peer, as a replica does, and gives single whole seals to peers that ask. Its reply still claims no ledger, so nobody else acts on it.
The remaking then finishes, or gives way to the kept checkpoint. The copy goes into a `repair-N` file, and no message has a new format.

**Not chosen.** Taking the checkpoint back despite the damage. A validator sets its checkpoint aside on purpose when a peer lacks that seal too, so that it can vote from before it, and each start would undo that.
It would also not help when the runs are truly damaged.

**Cost.** None outside the remaking.

**Tests.** `BadRunsAndLongSeals.EachMayHaveADamagedRecentSealToo` and `BadRuns.RunsCanBeReadAgainButEachHasADamagedRecentSeal` fail without the fix.
With the damage moved to the first two seals after the coded ones, the trial's script failed before the fix, and with it committed within five seconds of the reads working. Each was run once.
A sweep of 120 placements of the damage among the last 60 seals also passed.

## An operator's copy of a kept checkpoint

The trial of disks found that a file such as `kept-checkpoint-000000000002.bak` counted as a kept checkpoint. Only one is kept, so the validator removed a checkpoint that it should have set aside.
Three places still listed these files by their prefix alone, which is the mistake of [NODE-50](NODE-50-a-dated-file-that-moved.md). They now use `list_own`.
`StoredLedgerTest.AnOperatorsCopyIsNotTakenForAKeptCheckpoint` fails without that.
