# NODE-3: damaged nullifiers were neither scrubbed nor mended

**Found by** the core tester.

**How it showed.** Three of seven validators had a bad page in a run. No scrub found it. One that met it while giving a snapshot removed its checkpoint, went on offering the snapshot, and still counted in the margin.

**Cause.** Only `maintain` reported the damage, and nothing called it until the next checkpoint. The scrubs read only seals and shards.

**Fix.** Damage makes maintenance due, so the validator starts again from its disk at once, finds the run bad, and takes a snapshot or its own seals. A third scrub reads the runs in turn.

**What turned out wrong.** With the scrub alone, a validator that started on a bad sector became ready, and withdrew some seconds later to mend it. Seven of 800 seeds of the simulator caught it then.
So a start also reads the runs of a small set. With a large one, that withdrawal still comes when the scrub reaches the sector.

**Cost.** That scrub reads at the others' pace, and one run a second at most. The start after a failed read reads every run.

**What is left.** If every validator has a bad run and history is coded, they now all find out, and none has a snapshot to give, so nothing commits.
`Snapshot.ACodedClusterGoesOnThoughEveryValidatorHasABadRunOfNullifiers` is expected to fail. No fix was built. The data is all there, since every nullifier is in a seal, and two ways to it were read through:

- Let a validator with no checkpoint serve coded seals by the record in its `snapshot` file, so that ordinary catching up replays them. The archive would keep each as a `repair-N` file, which is twenty times the room that coding leaves, and each disk would fill.
- A job like the fetching of a snapshot, which takes the state from the validator's own `snapshot` file and the nullifiers from the shards. That is sound, since the snapshot's hash checks the result. It is a new way of recovery, and must know that no peer has a snapshot to give.

Until then, the shards and the `snapshot` files of such a cluster must be kept.

**Test.** `Scrub.ARottedRunOfNullifiersIsMendedWithNoReaderAsking`.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails if the scrub reads no run.
