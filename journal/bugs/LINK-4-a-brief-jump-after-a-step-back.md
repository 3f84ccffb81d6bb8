# LINK-4: a brief jump after a step back dated the ledger 20 days ahead

**Found by** the tester of the core, on 0.7.

**How it showed.** Every validator's clock stepped back by 30 s. Half a minute later it jumped 20 days ahead, for three seconds. All followed at once, and the ledger's date never goes back.

**Cause.** A calendar that was behind the last seal took any forward jump for a correction. The seal shows that its time is wrong, but not which time is right. A validator that started with a slow clock had the same hole.

**Fix.** Such a calendar follows a jump at once only if that takes it back to the time that it last left. Any other jump is doubted for as long as it goes beyond the last seal's time, or for an hour. So a false jump again moves the ledger by no more than it lasted.

**Cost.** If a majority starts with slow clocks, as after a power cut with dead batteries, and a time service then puts them right, entries carry the last seal's time for as long as that seal was old, and an hour at most. 0.7 followed at once. A rolling restart confirms the jump, as for any other.

**Tests.** `CalendarBehindTheSeal.*`. All three failed before the fix.

**Not built.** To follow up to the seal's time plus the steady clock's progress since. On a ledger that had once been dated ahead, each later brief jump would then have moved it further.

**What stays.** A majority that *starts* with fast clocks is believed. Nothing on a machine shows how long it was off, so such a start looks exactly like one after a long outage, which has to go on unattended.

**What is still open** shows in `OpenBugOfValidators.AMajorityThatStartsWithFastClocksDoesNotDateTheLedgerForGood`, which is expected to fail.
