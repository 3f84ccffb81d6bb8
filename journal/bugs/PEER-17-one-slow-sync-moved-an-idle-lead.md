# PEER-17: one slow sync moved the lead of an idle cluster

**Found by** the tester of the fix of [PEER-15](PEER-15-an-idle-hung-disk-counted.md), which caused it.

**How it showed.** On three equal disks, every other sync took 400 ms. In 50 idle seconds the validators changed their leader ten times, and a wallet's group five times, which held up a read for 1.9 s. Before that fix neither changed it at all.

**Cause.** A leader hands over after losing four trials of speed in a row, and one slow write could lose all four, in two ways.

- Trials count an unfinished write, since commits wait for it. Nothing waits for an idle write, but it counted too.
- After a trial that a finished write has lost, the leader should wait for the next write. It blamed the disk only if the sync explained the whole result. A validator's result also has the cost of waiting for a CPU, which is zero only in tests. This fault is older, but needed a real write to show.

**Fix.** An idle write counts only once it has ended, or has taken two seconds. The disk is blamed if it explains half of the result. With both, the same runs kept their leaders, and a leader whose disk hung was still replaced.

**Cost.** An idle leader whose disk stays slow hands over after four writes, which is about ten seconds.

**Tests.** `Succession.AStallOfAnIdleLeadersDiskMovesNothing` was seen to fail without each half of the fix. `AnIdleLeaderWhoseDiskHangsOrStaysSlowHandsOver` guards the other direction.

**The tester of the repair** slowed half of all syncs by 400 ms for 50 s, once at idle validators and once at an idle group of wallets. Neither changed its term, and every read was answered. A disk that hangs was not tried.
