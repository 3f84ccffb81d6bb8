# CORE-1: a validator that took a snapshot lost its standing

**Found by** the ledger trial. Only the one-line report survived, so we reproduced it on virtual time, and not on separate processes.

**How it showed.** Of seven validators, one that had been cut off began to take a snapshot, and three others died. The four that were left committed nothing, for as long as we watched.

**Cause.** A snapshot is fetched with no replica running, and the next replica began as after a restart: with a new nonce, and *recovering*. Three trusted voters and one that is recovering are no quorum of seven.

**Fix.** The old core leaves an `order::Continuity`: its nonce, its standing and its last read id. The next core takes it over, whether the fetch succeeded or failed. That is safe because the process has not stopped, so its disk cannot have been swapped for an image. It is left only if every write was durable, and taken only if the log and the vote on the disk are as they were. The read id goes along because a leader remembers the reads that it has confirmed to a nonce.

**What stays.** The validator casts no vote while it fetches. It lacks the leader's log then, so it could not help to commit either.

**Test.** `Snapshot.AValidatorThatTakesOneStillCountsInTheQuorum` failed before. It also kills the giver.
