# LOSS-14: a validator that had diverged and was ahead never noticed

**Found by** the trial of the validators' core.

**How it showed.** After an override with a false count, the validator that had been away came back with a longer history. It never erased it. With a higher term it was elected, and the sound majority committed nothing more.

**Cause.** A validator compared only the seals that it had closed since its start. Asked about an older one, it replied without comparing.

**Fix.** It compares older seals too, asked or not, and polls the others on a difference. A coded seal is compared only on request, since reading it takes peers' shards. The validator may still be elected for a moment, until the poll makes it erase its copy.

**Cost.** At most one read of a seal at a time, and only for a peer that is behind.

**Test.** `Divergence.AValidatorThatDiffersAndIsAheadTakesTheMajoritysLedger` failed before the fix.
