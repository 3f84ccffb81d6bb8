# CORE-14: founders on old disks beat the joiners' next dial, and the joiners then erased the true ledger

**Fixed** by [the bound on old disks](../bound-on-old-disks-in-the-core.md). Within it no such disks elect anyone, and beyond it each side keeps its history. The tests are `OldDisksAcrossAChange.*`.
The rest is the record of the earlier fix, most of which has been deleted with its tests.

**Found by** the trial of the core, which tried to break the fix of [LOSS-8](LOSS-8-images-from-before-a-change.md).

**How it showed.** It is LOSS-8's case, with machines that drop packets while they are off. The joiners were up first, but their next SYN came 2 s after the last, and the founders listened for only 1 s.
The founders committed a rival spend. The joiners then saw a majority with another seal, and erased the only copies of the true history. Nobody could lead, and no status said why.

**Fix.**

- A validator listens for the longest gap between a peer's dials, which the mesh works out from its own timeouts, and half a second more for the handshake. That is 4.25 s, counted from the start of the process.
- While it listens it gives no vote either. Before, it only did not campaign, so a founder that had been cut off through the change, and had not restarted, was elected at once by two old disks.
- The listening ends as soon as a leader trusts it. A quorum that knows of no change always has a disk that has just started, so a majority that has not restarted need not wait.
- A relay says on each call how many updates of the set it has seen proof of, and a validator whose ledger has fewer answers 503. This needs no joiner and no timing. A relay keeps its updates in a file.
- Images from the moment between the update that names the new voters and the entry that changes them have every update, and reversed a spend on virtual time with the joiners up. So a voter with no leader now reports its log's end and its voters.
  A validator that is not yet trusted supports no log that is behind one with other voters, for as long as it hears of that one. Only a voter reports, since only it can be elected in their place.
- A validator whose ledger lacks a committed update vouches for no seal. It still asks, so it is repaired if it differs from a majority, but it cannot make others erase.
- A validator that will not lead for this reason says so in its status, while nobody leads.

**What failed.** We first let a validator give up its ledger only while someone led, since such founders cannot. But a joiner with the same term and a longer log wins their votes, and then erased its own ledger.

The longer listening was once undone, since a group's new leader then answered `catching_up` to a draw that the last leader had saved. That was a fault of its own, as such an answer says that nothing was entered.
The forwarder now sends the call again for up to 20 s, and then answers `no_answer`.

**Wallets.** We read what they do and changed nothing. One that has read later seals proves against a root that the old ledger lacks, and stops once two validators name another hash for a seal that it holds.
One that has not, such as a wallet that is being restored, has only its relay to protect it.

**Not chosen.** A relay could also show the founders its updates, so that they elect nobody. That takes a new route, and changes no answer.

**What is left, and why no rule closes it.** Suppose that every joiner is away or cut off, and that a call comes with no relay, or through one that was also away during the change. Then the founders, the relay and the caller are
byte for byte as they could have been before the change, when the call had to commit. Any rule that stops it would have stopped the cluster then. That does not hold of a caller that has seen the change and goes through such a relay, which is [open too](OPS-52-a-restart-forgot-the-change-of-validators.md). With images from the middle of a change no relay knows better, as no update follows. Two old disks are a minority of five but not of three, so the runbook forbids putting back an image from before a change.

**Cost.** After a restart of a majority, commits resume after 4.25 s in place of 1 s. For the moment in which a validator's replay is behind a relay's knowledge of an update, calls through that relay go to another validator.
A cluster that restarts in the middle of a change may need the quorum of the new voters a little sooner than before: as soon as one of them has the entry that changes them.

**Tests.** These failed before: `ChangingValidators.OldDisksGiveNoVoteBeforeTheJoinersHaveHadTimeToConnect`, `TwoDisksOfFiveFromTheMiddleOfTheChangeReverseNothing`, `ARestartThatAMajorityHasTrustedNeedNotListenAnyLonger`, `FoundersOnOldDisks.TakeNoCallFromARelayThatHasSeenTheChange`,
`DoNotMakeTheJoinersEraseTheTrueLedger`, `RelayCoreTest.ItTellsAValidatorHowManyUpdatesItsLedgerMustHaveToTakeACall` and `ForwarderTest.ACallThatMayHaveTakenEffectWaitsForTheNextLeaderToCatchUpButNotForEver`.
The trial's script passes. Half of the simulator's seeds now listen for that long. `FoundersOnOldDisks.CommitNothingWhileTheJoinersAreAway` shows what is left, and is expected to fail.
