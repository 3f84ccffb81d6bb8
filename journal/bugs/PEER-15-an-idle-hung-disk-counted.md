# PEER-15: a disk that hung while nothing was written counted in the margin

**Found by** the tester of stalls, as what was left of [STALL-5](STALL-5-hung-follower-counts.md). It belongs to row CHECK-5.

**How it showed.** A follower's writes and syncs hung on an idle ledger. Twenty seconds later the status still said that one more validator may fail, so the runbook's rolling restart took a sound one, and nothing committed. A wallet's group did the same, and a group is idle most of the time.

**Cause.** Only a write shows that a disk hangs, and an idle node made none.

**Fix.** After two seconds with no write, the consensus core asks for one that changes nothing. The log answers that by writing its mark again in place, so it takes no room. A node whose log is stuck now also says so in its acknowledgements, since it lacks no entry by which the leader could tell.

| Not chosen | Why |
| --- | --- |
| An empty entry from the leader | The log would grow while no seal lets it go, and a group's links would carry it |
| A probe in each host | Validators and groups would each need one, beside the core's notion of a stuck log |

**Cost.** An idle node syncs one block every two seconds, and a hang shows within about five. An idle member whose disk fails now stands down at once, and not at the next request. No message or file changes its format.

**Tests.** `StuckDisk.ADiskThatHangsWhileTheLedgerIsIdleCountsInNoMargin` failed before. The tests of the same case at a validator and in a group, and `OrderLog.AWriteThatChangesNothingReachesTheDiskAndTakesNoRoom`, were run only with the fix. On real processes both forms failed before, and pass now.

**The tester of the fix** ran idle validators and an idle group on slow disks. With every sync at 3.5 s both kept their leaders and answered every read, and a leader whose disk hung was replaced. Uneven disks showed [PEER-17](PEER-17-one-slow-sync-moved-an-idle-lead.md). No existing test was changed.
