# EPOCH-8: smaller untrue answers after a recovery

**Fixed in part. Found by** the tester who followed up the leads on recoveries.

**A restarted host forgot who must confirm.** Only an open wallet reports that problem, and a stopped one sleeps. Such a member now keeps its flag `awake`, so the next start wakes it once. `bug_EPOCH_8_a_restarted_host_*` tests that.

## What is left

- The act's last seal takes the time of the seal before it, so a request that only the survivors' log held can be dated before its entry. The act would have to carry a time. This was not tried, and `bug_EPOCH_8_a_kept_draw_*` shows it.
- If the survivors ordered two of a member's entries otherwise, a stream's cursor can name another entry than it did, and the stream skips one. Refusing every reused number would also refuse a program that has read the new entry, for good. So the cursor needs the epoch in which it was read. This was not built, and has no test.

**The tester of the fix** only read it. Its test asserts the same, and waits up to 120 s where it waited 10 s for the failure.
