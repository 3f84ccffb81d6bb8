# STALL-28: one lost store stopped a wallet's group for good

**Found by** the simulator at 5e69b7f4, with `--validators 4 --seeds 7321273`.

**How it showed.** All three members were up, and nobody led. Member 0 had lost its store, and its log ran from 34 to 41. The others' logs ended at 34 and 40, and their stores at 26 and 30.

**Cause.** Since [NODE-5](NODE-5-two-lost-stores.md), a member whose store is short of its log's base may not lead. It does not vote for a shorter log either, and after a restart of all three an election needs every vote.
A member gives a copy without a leader, but only one that reaches the taker's base. The others had those entries in their logs, and only a leader could tell them that they had committed.

**Fix.** Such a member still leaves the lead to the others. But when nobody has led for five seconds, it may stand, and it leads for one second without running the wallet. That hands on its log and what has committed.
Then another member can be elected, and can give a copy. If the copy comes within the turn, the member goes on leading. No rule of voting or committing has changed, and no message or format.

**Not chosen.**

- A vote for a shorter log would lose an acknowledged write whose other holder has an old disk.
- The taker could tell the giver that its base has committed. That needs a new message, which members of release 0.3 would not know.
- Letting it lead like any other would keep clerks waiting for a whole copy, in elections that a member with a store could have won.

**Validators** do not have this stall. One that lacks the seals before its log may lead. Their host forbids the lead only for a time after a start, or while another log is known to be further on. This was read in the code, and has no new test.

**Cost.** In this case the group waits about six seconds. While no member has a store that would do, they take such turns in vain, and `/groupz` gives 200 during each, with the state `copying` and a `may_fail` of 0.
Each vain turn adds an entry, so when the only member with a store returns, service resumed after 5.1 to 5.3 s in four runs, where it took 0.7 to 0.9 s.

**Tests.** Four cases of `GroupTest` failed before: `AMemberThatLostItsStoreHandsOnTheLongestLog`, `AWriteThatOnlyAMemberWithoutAStoreStillHoldsIsKept`, `TwoMembersWithoutStoresHandTheirLogsToTheThird`
and `AMemberThatHasHandedOnItsLogMakesWayWhileItsCopyIsStillToCome`. The seed passes, and so do 3,000 fresh ones.

The story was also run on real programs, with earlier copies of the two other stores standing in for a power cut. Before, nobody led after 60 s. With the fix all three were trusted 6.1 s after the start, and held every draw.
