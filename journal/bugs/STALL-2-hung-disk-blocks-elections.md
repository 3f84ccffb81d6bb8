# STALL-2: one hung disk blocked every election

**Found by** the trial of the validators' core, with five validators 10 ms apart.

**How it showed.** The syncs of one follower hung. After the leader was paused, four sound validators elected nobody for the 60 s that were watched.

**Cause.** That follower's turn was first. It won every vote, and could never lead, since it could not save its own. Each vote restarted the others' timers after its own.

**Fix.** A node does not start a new round while its last vote is unsaved, or while its log is [stuck](../stuck-nodes.md). So a hung disk costs one round at most.

**What failed.** The first rule waited whenever any write was older than an election timeout. That broke `NobodyLeadsOnEntriesThatAreNotOnItsDisk`, which campaigns
on a slow disk, so we narrowed the rule and left the test alone. The second waited only for a candidate's own vote. Then a cluster whose syncs all take 4 s
never elected, as in 0.3, since each voter began a round before its vote had left. Waiting for any unsaved vote cured that too.

**Tests.** Three tests of `StuckDisk` in `order/stuck_test.cpp` failed before: a follower that hangs or crawls under load, one that hangs while the ledger is idle,
and a cluster in which every disk crawls. In the trial's script commits resumed after 0.1 s.
