# NODE-3: damaged nullifiers were neither scrubbed nor mended

**Found by** the core trial.

**How it showed.** Three of seven validators had a bad page in a run. No scrub found it. One that met it while giving a snapshot removed its checkpoint, went on offering the snapshot, and still counted in the margin.

**Cause.** Only `maintain` reported the damage, and nothing called it until the next checkpoint. The scrubs read only seals and shards.

**Fix.** Damage makes maintenance due, so the validator starts again from its disk at once, finds the run bad, and takes a snapshot or its own seals. A third scrub reads the runs in turn.

**What turned out wrong.** With the scrub alone, a validator that started on a bad sector became ready, and withdrew some seconds later to mend it. Seven of 800 seeds of the simulator caught it then.
So a start also reads the runs of a small set. With a large one, that withdrawal still comes when the scrub reaches the sector.

**Cost.** That scrub reads at the others' pace, and one run a second at most. The start after a failed read reads every run.

**Test.** `Scrub.ARottedRunOfNullifiersIsMendedWithNoReaderAsking`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails if the scrub reads no run.

## The remainder: a bad run at every validator

**How it showed.** With coded history, every validator found its bad run and set its checkpoint aside. None had a snapshot to give, and nothing committed again, though every nullifier was still in a seal.

**Cause.** Only a validator with a ledger could read coded seals, since the ledger says which segments there are.

**Fix.** The newest seal that recorded a segment is always whole, and it has both the hash of the segments and the hash of the state. `DeadEnd` notices that the next seal was dropped and that no peer has got further, with a majority heard.
`Remaking` then runs in place of the replica, and replays history from the shards into a draft set of nullifiers. The draft is saved as the checkpoint only if the state has the recorded hash. Until then it removes no file but its own.
It ends as soon as a peer has got further or the kept checkpoint reads, so a wrong guess costs only time. No message or file has a new format: a peer's head is learned by asking for no seals.

**Not chosen.**

- Letting ordinary catching up replay coded seals. The archive would keep each as a `repair-N` file, which is twenty times the room that coding leaves, and each disk would fill.
- Taking the state from the validator's own `snapshot` file, and only the nullifiers from the shards. That file may be damaged too, may be replaced by that of a peer which is far behind, and may be older than the seals that were dropped. The seals must be read either way.
- Saving checkpoints on the way, so that a restart could resume. Such a checkpoint lacks its recent seals, and a start would try to mend them.

**What turned out wrong.** At first a validator waited four seconds before it began. A trusted one that lacks its history withdraws after three, so four running validators of seven made their nullifiers again and then were no quorum. It now waits two.

**Cost.** Each such validator reads and replays all history, until the first has finished. It was tried with 60,000 notes, and not timed on a large ledger. A restart begins it anew.

**What it missed.** A validator could not finish while one of its own seals between the coded ones and that record was damaged. That is [NODE-60](NODE-60-a-damaged-seal-beside-bad-runs.md).

**Tests.** `Snapshot.ACodedClusterGoesOnThoughEveryValidatorHasABadRunOfNullifiers`, `BadRuns.*`, and `bad_runs_test.py` on seven real validators. `StoredLedgerTest.*Remake*` covers a wrong hash and power cuts.
