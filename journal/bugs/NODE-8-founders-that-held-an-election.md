# NODE-8: founders on old disks stopped the cluster for good by holding an election

**Found by** the tester of changes of validators, with [NODE-7](NODE-7-joiners-follow-old-disks.md).

**How it showed.** The founders took no call, but elected a leader and committed their rejoins. Once the joiners were up, nobody led again, or the founders halted for a later copy that did not exist. Wiping them did not help.

**Cause.** The founders' logs had a later term than the true one, so they would not vote for it. They also held their own entries for committed, and themselves for trusted.

**Fix.** A validator that has missed an update starts again from its disk when it hears a leader or candidate that has it. Whenever it opens a log that lacks a known update, it drops the entries after its last seal.
That loses nothing, since a quorum without it has the update, and so all that committed before. It keeps its term, its vote and the entries about the validators, and the disk is cut only at its next write.
A follower that merely lags does not start again, since its own leader brings the update.

**Not chosen.** Blank disks cannot be used, since three of five are never a quorum. That is why wiping failed. Letting the founders vote for any log with the update is not enough either.
They would be a trusted majority, and could elect a joiner that is behind another. And both histories may have used one term for other entries, which consensus would take for a match.

**Cost.** A validator that was cut off through a whole update, and comes back to another leader, is away for half a second and the time to open its disk. It then counts as restarted until it has rejoined.

**Tests.** `LateJoiners.BringBackFoundersThatHeldAnElectionInWhateverTerm` failed before. The tester's scripts pass.
