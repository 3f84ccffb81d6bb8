# CREDIT-13: an instalment waits after the upgrade

**Not fixed in the code; an upgrade step avoids it.** **Found by** the tester of the hub's fixes. The fix of [CREDIT-1](CREDIT-1-one-wire-was-booked-twice.md) caused it.

**Steps.** At a bank that has only statements, let release 0.7 book a weekly instalment of 500.00. Upgrade, and read the next statement, which has the next instalment under another reference. It waits as `maybe_a_repeat`. If the upgrade comes before both, it is booked.

**Cause.** An equal sum casts a doubt only across the two kinds of file. Release 0.7 did not save which kind an entry came in, so `Traces::catch_up` leaves traces for both.

**Why it stays.** The store cannot tell this instalment from a statement's copy of a wire that release 0.7 booked from a notification. To guess would book that wire twice. Only credits within a week of one that release 0.7 read are affected, and a clerk can book them.

**The upgrade step.** Read the last week's statements and notifications again after the upgrade. They book nothing, and tell the wallet where each entry was seen.

**Test.** `EntryIds.AStatementThatIsReadAgainAfterTheUpgradeLetsTheNextInstalmentBeBooked` shows the step. `AStoreWithoutTracesBooksNothingAgain` shows why the doubt is needed.
