# NODE-8: founders on old disks stopped the cluster for good by holding an election

**Fixed** by [the bound on old disks](../bound-on-old-disks-in-the-core.md). Within it no such disks elect anyone, and beyond it each side keeps its history. The tests are `OldDisksAcrossAChange.*`.
The rest is the record of the earlier fix, most of which has been deleted with its tests.

**Found by** the trial of changes of validators, with [NODE-7](NODE-7-joiners-follow-old-disks.md).

**How it showed.** The founders took no call, but elected a leader and committed their rejoins. Once the joiners were up, nobody led again, or the founders halted for a later copy that did not exist. Wiping them did not help.

**Cause.** The founders' logs had a later term than the true one, so they would not vote for it. They also held their own entries for committed, and themselves for trusted.

**Fix.** A validator that has missed an update starts again from its disk when it hears a leader or candidate that has it. Whenever it opens a log that lacks a known update, it drops the entries after its last seal.
That loses nothing, since a quorum without it has the update, and so all that committed before. It keeps its term, its vote and the entries about the validators, and the disk is cut only at its next write.
A follower that merely lags does not start again, since its own leader brings the update.

**Not chosen.** Blank disks cannot be used, since three of five are never a quorum. That is why wiping failed. Letting the founders vote for any log with the update is not enough either.
They would be a trusted majority, and could elect a joiner that is behind another. And both histories may have used one term for other entries, which consensus would take for a match.

**What is left.** Founders that went on for long enough to store seals of their own still stop the cluster, and the joiners keep the true ledger. That is part of [CORE-14](CORE-14-joiners-that-redial-slowly.md).
We do not have them erase those seals, since a majority would lose its shards, and the only record of calls that it had confirmed. The runbook has a way out, which needs an image for each founder that cannot be wiped.
By reading, consensus could also take such a seal's entry for the true log's, if both histories have the same term at its index. We could not stage that. Release 0.3 does not start again by itself.

**Cost.** A validator that was cut off through a whole update, and comes back to another leader, is away for half a second and the time to open its disk. At first it also counted as restarted, so commits stopped if it was needed for a quorum. That was [NODE-11](NODE-11-a-missed-update-costs-the-standing.md).

**Tests.** `LateJoiners.BringBackFoundersThatHeldAnElectionInWhateverTerm` failed before. The trial's scripts pass. `KeepTheTrueLedgerThoughBothHistoriesAreInOneTerm` has founders with a seal that is not yet stored.
`FoundersOnOldDisks.DoNotMakeTheJoinersEraseTheTrueLedger` now also asks that the cluster resumes, which is expected to fail, and `ComeBackToTheTrueLedgerOnceTheirOwnSealsAreGone` follows the runbook.
