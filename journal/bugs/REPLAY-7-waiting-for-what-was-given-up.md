# REPLAY-7: a receiver waited for a transfer that its sender had given up

**Found by** the tester of the core.

**How it showed.** After a recovery, a wired loan stayed off both books, and would have for a day. In one case the bank had entered new terms or a resumption before its borrower confirmed. In the other a clerk's release had overtaken the wallet's own release of a cut in the lost seals.

**Cause.** Each side of a line waits for the other's lost requests in their old order. New terms withdraw the lost ones, but the borrower never heard of that. And the borrower dropped its lost release, since that was larger than what was left of the cut, and made one of another amount, which the bank did not know again.

**The fix.**

- A transfer that matches no lost one may overrule some: see `ReplayRules::overrules`. New terms end the wait for lost terms, a stop or a resumption for lost ones of those, and a cut's release for lost releases of cuts. What is no longer awaited is still known if it does come.
- A lost release keeps its amount if its cut is back and no release has been made in its name.

**What I decided against.** Keeping the amount whenever any cut is left would release twice, if another copy had seen to the first cut and a smaller one had followed.

**Still open.** A release may be named after the release before it. If both were lost and a clerk's had overtaken the second, that one is worked out afresh, and the limit ends higher by the difference. `OpenBugOfCuts.TheSecondReleaseOfARunKeepsItsAmountThoughAClerksHadOvertakenIt` shows that, and is expected to fail. If the clerk's had paid off the whole cut, the bank's later requests wait a day. That is from the code, and has no test.

**Cost.** While transfers are awaited, each new one looks through those of its sender.

**Tests.** The first five of `tests/recoveries/taking_turns_test.cpp`.
