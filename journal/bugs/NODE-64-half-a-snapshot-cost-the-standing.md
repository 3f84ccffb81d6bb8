# NODE-64: a validator that was cut off in the middle of a snapshot lost its standing

**Fixed:** [the core now outlives the ledger](../long-lived-core.md), so no repair ends it. `ATrustedLaggard.KeepsItsStandingThoughThePeerThatAnswersLacksTheSealsToo` asked for the opposite before. The rest is the record of the earlier fix.

It is a second way to the stop of [CORE-1](CORE-1-a-snapshot-cost-the-standing.md). **Found by** the core trial.

**How it showed.** A trusted laggard of seven was cut off again for 12 s during its snapshot. Three others died, and it returned. The four had never restarted, but committed nothing, in 2 runs of 2. No data was lost.

**Cause.** The fetch had removed the laggard's seals, so the next replica opened at seal 1. It was trusted, and silent until it had its seals.
After three seconds `Replica::withdraw_if_history_is_late` ended it as stranded, which leaves no continuity. That rule is for a validator that votes without its seals, whose log would grow without bound. This one was not voting.

**Fix.** The rule applies only once the core has started. A silent replica waits for its peers, and keeps its standing meanwhile.

**Why it is safe.** The rules for leaving and taking a continuity are unchanged, and a timer merely fires later. A silent core promises nothing, so to its peers it is cut off, as it already was for the whole of a snapshot of any length.
A replica that becomes stranded starts its core, is ended by the next tick, and rejoins as before.

**Not chosen.** One option was to keep the continuity across that ending. But the next replica would be ended after three seconds too, and it takes five to become stranded. So it would never give the vote that its peers may need.

**What stays.** It still rejoins if it has had no seal for five seconds and the peer that answers lacks them too, as a blank one does.
The trial of this fix showed that with two laggards at one site, which were cut off together. When two others then died, five that had never restarted committed nothing.
One peer's answer is enough to make a validator stranded. Asking more would change when it may vote without its seals, which guards against lost commits, so that was not tried.

**Cost.** A trusted validator that really is stranded starts again when it finds that out, and no longer after three seconds. So its vote comes about two seconds later, or about six if its peers were long away.

**Tests.** `ATrustedLaggard.KeepsItsStandingThoughItIsCutOffAgainDuringItsSnapshot` failed before the fix. `StillGivesUpItsStandingIfThePeerThatAnswersLacksTheSealsToo` guards the other side.
`KeepsItsStandingThoughItWasCutOffTogetherWithAPeerThatLacksTheSeals` is expected to fail.
