# GUARD-4: an image passed unnoticed after a second copy, or an early start under a new key

**Found by** the trial of admitted faults, and the trial of changes of keys and validators.

**How it showed.** A wallet was put back from an image and said `ready`. A clerk who had been removed drew 900,000.

**Cause.** A wallet that had once met a second copy ignored the marks of every other store, its own successor's among them. A wallet that was started before the act that gave its member a new key
counted as caught up, and then took the old key's requests for a second copy's.

**Fix.** A wallet remembers the ids of the stores whose marks it has read. One that it first meets while it catches up is a sign of a restore. A wallet counts as caught up only once its key is a member's.

**Not chosen.** A restored store could send a last mark under its old id. That tells a successor from a copy exactly, but a store that is restored from the seed has no old id. The first draft also gave the store a
new id at this sign. Two copies that run in turn would then be new to each other at every start, so it keeps its id.

**Cost.** A copy that is stopped while another is made or restored must be confirmed once. So must a copy that is upgraded, if the other's first mark after that comes while it is stopped.

**Tests.** `PutBack.AnImageFromBeforeARestoreIsNoticedAtAPartyWithTwoCopies` and the new check in `leaked_seed_test.py` failed before. `AWalletWithASecondCopyMissesItsOwnChangesAndNotTheOthers` expected a wallet to ignore a store
that it had never met, which is the bug. It now meets that store first, and checks the same two things.
