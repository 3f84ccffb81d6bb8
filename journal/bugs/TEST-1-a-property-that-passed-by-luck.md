# TEST-1: the property test of a file's order passed by luck

**Found by** its author in release 0.3, and listed by the reader of the project's own records.

**How it showed.** `Runs.FreezesFailuresApprovalsAndRestartsChangeNoOtherOutcome` failed in 15 of 30 rounds. The three that CI runs happened to pass, so it could not show a new fault either.

**Cause and fix.** The test was right, and the planner wrong: see [POOL-7](POOL-7-file-order-with-a-reserve.md). The test is unchanged.

**Check.** After that fix, all of the planner's property tests passed rounds 1 to 30 of `scripts/properties`. The test then caught a wrong step in the fix of [POOL-8](POOL-8-a-clerks-order.md), in 7 of 100 rounds.
So a change to the planner needs far more rounds than CI's three.
