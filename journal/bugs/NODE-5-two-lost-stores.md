# NODE-5: two members that had lost only their stores waited for good

**Found by** the trial of the core.

**How it showed.** Both had whole logs and took a copy within a second, but stayed `recovering`. One more restart cured it.

**Cause.** A member whose store was behind its log's base started as blank, and two blank members make no quorum. Taking the copy did not undo that.

**Fix.** Such a member has forgotten no vote and no entry, so it is no longer called blank. It only may not lead until its store has reached the log. That could stop the group too, until [STALL-28](STALL-28-the-longest-log-had-no-store.md).

**Test.** `GroupTest.TwoMembersThatLostOnlyTheirStoresTakeCopiesAndServe` failed before. 500 fresh seeds of the simulator, which loses stores in this way, found no violation.
