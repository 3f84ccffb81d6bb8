# LAG-5: a crowd that fell behind as the ledger turned busy never caught up

**Open. Found by** the tester of known issues, on release 0.5. It is what was left of [LOAD-4](LOAD-4-banks-that-never-caught-up.md).

**How it showed.** After a stall of 15 s, 240 banks on a relay with default settings fell ever further behind, while the relay stayed at 200 MB/s.

**Cause.** The relay's rate was capped by the past demand for the newest seals, and these readers had never asked for a large newest seal.

**What failed.** [This patch](../counting-readers-behind.patch) counts each request for older seals as demand for a quarter of the newest file of its part, even if it is refused.
With an earlier form of it, the last bank was 94, 117, 117, 113, 107 and 107 seals behind, ten seconds apart. So the banks kept up, and hardly gained. It also lets the crowd in `ACrowdThatHasFallenBehind...` read 51 seals, where that test allows 47.
The machine was busy, and the script passed once on it with no fix at all, so one run proves little.

**Fix to try.** A request that waits in the queue is not repeated, so counting requests finds too few readers. Count the connections that are behind.

**Test.** `ReplyPacerTest.ACrowdThatFellBehindAsTheLedgerTurnedBusyGainsOnIt`, which is expected to fail.
