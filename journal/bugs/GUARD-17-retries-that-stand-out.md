# GUARD-17: a retried mark stood out, and a retry showed how many notes it spent

**Found by** the privacy trial.

**How it showed.** Every validator's log keeps transactions that were ordered and failed. A failed draw shared its 64 keys with the transaction that took its place, and a failed mark shared nothing, which told
that somebody had changed clerks. A pair also shared only its real nullifiers, which counted the notes.

**Cause.** Dummy nullifiers came from the salt, which is new at each try. A mark has no request and no note, so its dummy keys came from such a nullifier too.

**Fix.** Dummy nullifiers come from a seed: the first real nullifier, or else a request. A mark's seed is its store's id with the position of the member's last mark. Each of those belongs to one commit only,
so no value repeats between commits, and a retry shares all six nullifiers and all 64 keys. The seed is a free part of the witness, and with the salt for a seed the relation gives the statements of 0.3, which
`Vectors.AGrant` still pins. Validators judge as before. The manual now says that a validator's disk has failed transactions.

**Not done.** Keeping failed transactions off the disk: a body is logged before it is judged, and every validator sees it anyway. Seeding a mark from the number of the last one recorded: a store that was put back
would repeat a committed seed, and its mark would be `spent` for good.

**Test.** `PutBack.AMarkThatIsProvedAgainSharesAsMuchWithItsFirstTryAsADrawDoes`, for two marks, a draw and a refusal.

**Cost.** One hash for each transaction. A retry that is grouped differently, or spends other notes, still shows what it has in common with the failed one.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails with the salt for a seed.
