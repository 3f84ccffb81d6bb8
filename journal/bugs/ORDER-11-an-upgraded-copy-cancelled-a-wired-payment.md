# ORDER-11: an upgraded copy cancelled a wired payment

**Found by** the tester of the hub's fixes. Release 0.7 refuses no cancellation at a copy.

**Steps.** On 0.7, give a bank a hub at its first copy, and a second copy. Upgrade the first. Accept a payment there, have the hub take it, and read its debit. Upgrade the second copy, and cancel the acceptance there. The cancellation committed.

**Cause.** The fix of ORDER-2 goes by the other stores' marks and by the hub's announcement. Release 0.7 had read both and kept neither, and an announcement was made only once.

**Fix.** 0.7 did keep the position of the party's newest mark. An upgraded store takes that for another store's, which covers every file that has left.
A bank's upgraded store that knows of another copy also asks once, in a named mark, and a store with a hub announces again at its hub's next call.

**What we weighed.** An upgraded copy could assume that there is a hub. A bank that has none would then need two people for such cancellations for good. The hub could announce with each file or each hour, but every bank with copies would pay for that for ever.

**Cost.** Two transactions for the question, and two for the answer. An upgraded store may need two people to cancel an older acceptance that it does not know as its own, even if the mark after that was its own.

**What stays.** Until the answer has come, a file that is taken while a copy's cancellation is on its way can still leave, as beside a hub of 0.7.

**Tests.** `SecondCopy.MarksFromBeforeAnUpgradeCount` and `AnUpgradedOneHearsOfTheHubAgain`, which fail without the fix. They remove the rows that 0.7 does not write. The tester's script, which runs 0.7 itself, passes too.
