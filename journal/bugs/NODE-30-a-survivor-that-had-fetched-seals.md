# NODE-30: a validator that had once fetched seals could not name a laggard, so one death of three stopped commits

**Fixed.** With [the bound on old disks](../bound-on-old-disks-in-the-core.md), a validator that has missed an update no longer starts again, so it keeps its standing.
`TwoThatMissedAnUpdate.MakeAQuorumIfTheOneThatFetchedSealsSpeaksFirst` was expected to fail, and now passes. The rest is the record of the earlier fixes, which have been deleted.

It is what was left of [NODE-11](NODE-11-a-missed-update-costs-the-standing.md). **Found by** the trial of changes of validators.

**How it showed.** One of three was paused for 21 seals and caught up. 20 s later another was paused, an act admitted a joiner, and the leader died. The laggard gave up its standing, and nothing committed, in 4 runs of 4. A joiner as the survivor did the same.

**Cause.** Seals hold no rejoins, so a log that skips entries knows no starts. The leader logged them again only as it dropped its own log, which on a quiet ledger is never, or for a new start, just before the fetch that then skipped them.

**Fix.** A follower whose log lacks a member's rejoin sends `RejoinsWanted` with its log's base, at once and then twice a second. The leader logs again the newest rejoins up to that base, so a repeated request adds nothing.
The rule for keeping a standing is unchanged. This also covers a survivor that started again from its disk before it fetched, which showed the bug too.

**Not chosen.** One option was that the leader notice the skip. But acknowledgements do not always show one, and a new leader has not seen it. Keeping the old names through a fetch would take a newer start for a superseded one.

**The second fix.** The stop remained if the leader died before it had answered. Now a log that has skipped [takes no entry until it has the starts](LOSS-7-two-copies-of-a-validator.md), and saves them.
So a survivor that holds an update as an entry can name the laggard. `RejoinsWanted` remains for logs that lost starts to release 0.3.

**What is left.** A leader of 0.3 sends no starts, and its followers must go on without them. The stop remains if the survivor skipped entries under such a leader, and no leader of this release has followed.

The core trial found a second case, with no release 0.3. Two of five missed an update. One was fetching seals when the leader and another died, so it got the update in a seal, and no leader was left to send it the starts.
The other then heard that one's request for a vote first. It named no start, so `Ordering::start_again` gave up the standing. Three validators that had never restarted committed nothing until the dead returned. No data was lost.
That happened in 2 runs of 2 when the fetcher was heard first, in 1 of 4 when both links returned together, and in neither of 2 when the survivor with the whole log was heard first.

It is not fixed. The laggard could wait for a sender that names it, but none may ever come, and the others may then need its vote as a recovering one. A limit on that wait would only narrow the case.
The fetcher could keep from asking, but it must lead if every voter supports it and none is trusted. The whole cure is to let a later sender name the start, after the replica has started again. That changes a rule that guards against lost commits, and we did not try it.

**Cost.** An entry for each member after a fetch. While a member has no rejoin anywhere, as a joiner that never started, each follower sends two small messages a second.

**Tests.** `ASurvivorThatSkippedTheRejoins.MakesAQuorumWithOneThatMissedAnUpdate` and `DoesSoAfterItHasStartedAgainFromItsDisk` failed before the first fix, and `DoesSoThoughItsRequestForThemWasNeverAnswered` fails without the second.
`MakesThatQuorumAfterALeaderOfAnEarlierRelease` and `TwoThatMissedAnUpdate.MakeAQuorumIfTheOneThatFetchedSealsSpeaksFirst` show what is left, and are expected to fail. `MakeAQuorumIfTheOneWithTheWholeLogSpeaksFirst` is the latter's control.
The first trial's script no longer shows the bug, and 2,000 fresh seeds of the simulator with 3 to 5 validators broke no promise.
