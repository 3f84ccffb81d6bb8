# STALL-29: the only member with a store said that one member may fail

**Found by** the trial of the fix of [STALL-28](STALL-28-the-longest-log-had-no-store.md), and it is older than that fix.

**How it showed.** Both followers had lost their stores and were taking copies. The leader's `/groupz` gave `may_fail` 1, and after it was killed nobody served until it returned.

**Cause.** A member's margin allowed only for its own store.

**Fix.** A member that both others have asked for a copy in the last ten seconds gives 0.

**Cost.** After two copies at once, the margin comes back up to ten seconds late.

**Test.** `GroupTest.TheOnlyMemberWithAStoreSaysThatNoneMayFail` fails without the fix. The first script was not kept. A new trial showed the case on real processes before the fix, and a margin of 0 after it.

**A fault in this fix.** Its first form read the margin afresh from the core, and so lost the allowance for missing links. `missing_links_test` caught that.
