# NODE-10: a committed removal lapsed if the joiners came while its call-off waited

**Found by** the trial of changes of validators, which tried to break the fix of [GUARD-12](GUARD-12-admissions-posts-and-no-shows.md).

**How it showed.** With one validator on release 0.3, the banks removed six joiners that had not come. The six then started and became voters, and the removal was never heard of again.

**Cause.** A removal that awaits its call-off is not yet wanted, so the next update still named the joiners as voters. Once they had voted, no call-off was due.

**Fix.** While a call-off is due, no validator signs or orders an update that changes the voters. A leader of 0.3 gets too few signatures if a majority has this release.

**What is left.** If that update is ordered before the act is sealed, the joiners have voted first. The act then has no effect, like any change that has become impossible by the time it commits.
To judge it otherwise would make releases disagree on who the validators are. The manual says so.

**Tests.** `ChangingValidators.JoinersThatComeWhileTheirCallOffWaitsNeverVote` failed before. The trial's script passes. The stories' validators now agree on the lower of their two versions of messages, as real ones do.
