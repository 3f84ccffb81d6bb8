# STALL-10: on slow links, a group's copy flooded the link and an upload unseated leaders

**Found by** the group trial, at 10 and 4 Mbit/s between the members.

**How it showed.** After 120 s, 150 MB had been sent of a store of 14 MB, and the member had 4 MB. A file of 1 MB caused 5 to 8 elections, and mostly failed.

**Cause.** A member heard of a peer only when a whole frame had come. So it asked for a part again every 250 ms while that part was arriving, and took a leader for dead whose heartbeats were queued behind a long frame.

**Fix.** The mesh reports each piece of a long frame. The taker of a copy, a follower and a leader all count that as hearing from the peer, and a follower whose heartbeats are overdue acknowledges unasked. Such an acknowledgement has an old serial, so it confirms no read. This lasts for at most 10 s after the peer's last real message. Validators do not use it.

**What failed.** With that alone, the trial's upload still caused one election in its one run. We took that for a leader that lost the trials of speed because its link was full. A follower now gives no score for 2 s after its heartbeats were held up, and three runs of three had no election.

**Cost.** A leader that stands down and goes on sending long frames may be replaced up to 10 s later.

**Tests.** `GroupTest.OnASlowLinkEachPartOfACopyIsSentOnceAndTheLeaderStays` (32 parts in place of 11) and `LargeBatchesOnSlowLinksDeposeNobody` failed before. `ASilentLeaderIsReplacedThoughSomethingLongKeepsComingFromIt` pins the bound. The trial's copy now takes 12.5 s, where the link needs 11.5.
