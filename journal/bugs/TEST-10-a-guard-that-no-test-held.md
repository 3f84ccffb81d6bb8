# TEST-10: no test held the guard that a group's new leader applies its log before it serves

**Found by** a run of `scripts/planted-bugs`, in which 3,000 seeds missed `lead-before-applying-the-log`. The group's unit tests passed with that bug planted too.

**Cause.** The product is sound. The planted bug shows only if a member is elected while its store still has several steps to apply, and those tests apply each step at once.

**Fix.** `GroupTest.ASuccessorWhoseStoreIsBehindServesOnlyOnceItHasCaughtUp` stages that. It failed 200 times of 200 with the bug planted, and passed 200 times without it.

**What is left.** We did not find out why the simulator misses it, nor try the script's default of 20,000 seeds.

The same run ended at `shorten-the-root-window`, which no longer compiled, since the ring of request keys needs a window that is a power of two. That patch now shortens only the list of roots.
