# TOOL-1: a second `end-period` erased the first, and a late one opened another total

**Fixed.**

**Found by** the tester of guards.

**How it showed.** The banks enacted two quarter-ends ahead, and the first never came. An act that got its last signature after its time named its own seal, so the total was 5,100.00 where the statements closed with 100.00.

**Cause.** The ledger has one field for the next end, and cannot name a seal that it has passed. Nothing checked either.

**Fix.** `check_open`, through which every proposal, signature and enactment goes, refuses an end that could commit after its time. `act_of` refuses one that is not before an end which is still to come.
The first fix refused even to propose that one. The script of an earlier bug showed that banks may sign the next end ahead and keep it, so that stays allowed.
The proposal expires a millisecond before its time, and the validators already enforce expiry. Two proposals share the version of `period`, so they cannot pass each other.

Refusing every second end would have let a mistyped year block all totals for good. So an earlier end may take a later one's place, and its review says so. That loses nothing, since the later end can be enacted again.

**Cost.** An open proposal of 0.5 that would outlive its time must be proposed again. Acts that have passed read as before.

**Tests.** `Total.ALaterEndIsRefusedUntilTheEnactedOneHasCome`, `Total.AnEndCannotBeEnactedOnceItsTimeHasPassed` and one story of `second_clerk_test.py`. Each failed before the fix, and both of the row's scripts pass.

**The tester of the fix** saw that banks can no longer sign the next end ahead and keep it, so the older script `period_end_lost_when_idle` cannot stage its case. It passes once it proposes the next end after the first has come.
As second reader: `TestLedger::enact` now goes by the present time, which is stricter.
