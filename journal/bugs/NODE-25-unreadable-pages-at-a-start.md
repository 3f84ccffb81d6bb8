# NODE-25: a member with unreadable pages exited at every start

**Found by** the core's trial.

**How it showed.** One member could read only the first block of `wallet.db`, and the pages that a start needs were in the store's log. Each start ended with "the wallet's store could not be synced", and it took no copy.

**Cause.** A start's checkpoint reads its pages back, and a failure of those reads counted only as a failed sync.

**Fix.** That of [DISK-3](DISK-3-a-failed-read-during-a-sync.md). With no other change, the trial's script no longer showed the bug.

**Test.** `test_a_member_that_can_read_only_the_first_block_takes_a_copy` in `unreadable_stores_test.py` has the trial's case. It also needs the fix of [NODE-22](NODE-22-an-empty-store-over-a-kept-one.md), and was not run on the code before DISK-3's.
