# STALL-20: a voter whose disk hung backed a candidate that could not win

**Found by** the simulator, in one of the first 1,500 seeds that had [lone faults](../../tests/sim/lone_faults.h).

**How it showed.** Of three validators, one follower's disk hung. The leader was paused for a second, with an entry that the sound follower lacked. The two sound ones then elected nobody
for the ten seconds that were watched, while the term went on rising.

**Cause.** The hung one granted the sound follower's probes and pre-votes, which need no write, but could never save a vote. The old leader refused the shorter log. Its turn came last, and each
new term restarted its timer, so it never campaigned. The fix of STALL-2 had only kept a hung node from campaigning itself.

**Fix.** A node whose log is [stuck](../stuck-nodes.md) grants no probe or pre-vote. It still saves a vote that it is asked for.

**What failed.** The first unit test cut the leader off in place of pausing it, and passed without the fix: a leader that sees fewer terms has a shorter patience, and gets its turn.

**Cost.** An election that needs a node with a stuck log begins only once that write has ended. The vote would have waited behind it anyway.

**Test.** `StuckDisk.AFollowerWhoseDiskHangsBacksNoCandidateThatTheOthersRefuse` failed before, and the simulator's seed now passes.
