# NODE-11: a validator that missed an update gave up its standing, so one dead validator of three stopped the cluster

**Fixed.** With [the bound on old disks](../bound-on-old-disks-in-the-core.md), a validator that has missed an update no longer starts again, so it keeps its standing.
`TwoThatMissedAnUpdate.MakeAQuorumIfTheOneThatFetchedSealsSpeaksFirst` was expected to fail, and now passes. The rest is the record of the earlier fixes, which have been deleted.

**Found by** the trial of changes of validators. The fix of [NODE-8](NODE-8-founders-that-held-an-election.md) brought it in.

**How it showed.** One of three was paused or cut off for 3 s, and an act admitted a joiner. Another of the three died, and the first came back.
It logged "the validators have changed without this one", started again from its disk, and stayed `recovering`. The trial saw no commit in 20 s in 5 runs of 5, and no wrong answer.

**Cause.** NODE-8's restart did two things: it dropped the entries that may be a fork's, and it gave up the trust that may be a fork's. Every validator that had missed an update lost both. One trusted and one recovering validator are no quorum.

**Fix.** The entries are still dropped, which needs no guess: a quorum without this validator has the update, and so all that committed before it. Only the standing is now kept, when the start is shown to be older than the update.

- A `LeadMessage` names the receiver's newest start, by the rejoins in the sender's log. A start on an old disk has a new nonce, whose rejoin is only in the fork.
- The true leader may have logged that rejoin just before the fork formed. So a start also remembers how many updates were held by the leaders and candidates that it answered before it was trusted, and keeps nothing if its log has fewer.
- A start that passes both was running before the update was logged. No earlier start can have acknowledged the update or anything after it, so it has forgotten nothing that matters. That also holds for a founder that never stopped and was drawn into a fork.
- It waits until its term is saved before it starts again. A reply to its own probe often raises that term just as it wakes.
- A leader goes back for a follower that has dropped entries which it had acknowledged. Before, only a new nonce could make it do so.
- A leader logs a rejoin for a trusted node that has caught up and is in no log. Release 0.3 does not repeat rejoins, so without this the first validator of a rolling upgrade had no name, and the bug came back on real programs.

**Not chosen.** We first thought that the leader must prove the laggard's log to be a prefix of its own. Terms cannot show that, since both histories may use one term, and a hash over entries is lost when the log is dropped.
A seal that both hold could date the start, but an idle ledger makes none. If every standing were kept, the founders could elect a joiner that is behind another, and lose a confirmed spend.

**What is left.** A validator still rejoins as after a restart if the first sender's log does not name it. That takes a sender that [fetched seals under a leader of 0.3](NODE-30-a-survivor-that-had-fetched-seals.md), or a leader of 0.3 that has dropped its rejoin.
A leader of 0.3 does not go back for dropped entries, so such a follower catches up only at the next election or when that leader drops its log. A validator that meets a disk fault while it lacks an update also loses its standing.

**Cost.** Nine more bytes in each message of a leader, on a ledger whose validators have changed. The laggard is still away for half a second and the time to open its disk.

**Tests.** Each part of the fix was taken out in turn, and its test failed.

| Part | Test |
| --- | --- |
| The standing is kept | `ChangingValidators.ThoseThatMissedAnUpdateStillMakeAQuorum` |
| Only by a start that is named | `FoundersThatTrustOneAnother.ElectNoJoinerThatIsBehindAnother` |
| Only if it met no later leader | `FoundersThatTrustOneAnother.GainNothingByARejoinFromAfterTheChange` |
| The wait for the term | `ChangingValidators.OneThatMissedAnUpdateKeepsItsStandingThoughItIsSavingATerm` |
| The leader goes back | `ChangingValidators.OneThatMissedAnUpdateCatchesUpWithTheSameLeader` |
| Starts with no name | `Recovery.ATrustedStartThatIsInNoLogIsLoggedOnceItHasCaughtUp` |

The trial's scripts pass. In 5,400 fresh seeds of the simulator, before the last part was added, 451 trusted validators missed an update and kept their standing, and 5 lost it for want of a name. No seed lost a commit or had two histories.
Five seeds left a request unanswered. Each had a validator waiting on a file that it could not read, and each failed with the old rule too.
