# EPOCH-8: smaller untrue answers after a recovery

**Fixed.** An event now has [an id that any store can check](../undoing-first.md#events-ids-epoch-8). The rest of this file is as of release 0.6.

**Found by** the tester who followed up the leads on recoveries.

**A restarted host forgot who must confirm.** Only an open wallet reports that problem, and a stopped one sleeps. Such a member now keeps its flag `awake`, so the next start wakes it once. `bug_EPOCH_8_a_restarted_host_*` tests that.

**A stream skipped an entry.** If the survivors had ordered a member's entries otherwise, a cursor could name another entry than it did. From the first new entry on, `Renumbering` now gives those in the lost range a sequence from the unused upper half of their position's.
So the old cursor names nothing and is refused, as that of a lost entry always was, and a new one works at every store. `RivalEnding` was seen to fail without that. The cost is that two stores may number those few entries differently.
An `epoch` beside the cursor was not built, since no program that follows the manual would send it. Refusing every reused number would refuse a program that has read the new entry, for good.

**A draw was dated before its entry.** The act's last seal took the time of the seal before it. Every entry with requests already has a date from a majority's clocks, so that seal now takes the last of those, and no format changes. The drafter's clock would have dated a confirmed draw hours late.
`NewEpoch.DatesARequestThatWasLeftUnsealedByWhenItWasOrdered` was seen to fail without that, and `bug_EPOCH_8_a_kept_draw_*` has real processes.

## What is left

- A cursor from the lost seals can still skip an entry at a store that never read them, such as a restored one. That store cannot know which numbers were shown. `RivalEnding` shows it.

**The tester of the fix** only read it. Its test asserts the same, and waits up to 120 s where it waited 10 s for the failure.

**The tester of the fix** of the date killed all validators just after a draw, in eight recoveries, and recovered from the logs. No draw was dated over a second before its entry. The staged test only lost its mark.

**The tester of the fix** of the stream only read it. `RivalEnding` kept all its checks, and gained an ending and three checks. Only the new check at a restored store is marked as expected to fail.
