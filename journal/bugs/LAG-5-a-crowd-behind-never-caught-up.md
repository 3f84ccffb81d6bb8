# LAG-5: a crowd that fell behind as the ledger turned busy never caught up

**Fixed. Found by** the tester of known issues, on release 0.5. It is what was left of [LOAD-4](LOAD-4-banks-that-never-caught-up.md).

**How it showed.** After a stall of 15 s, 240 banks on a relay with default settings fell ever further behind, while the relay stayed at 200 MB/s.

**Cause.** The relay's rate was capped by the past demand for the newest seals, and these readers had never asked for a large newest seal.

**Fix.** Each request for older seals counts as demand for a quarter of the newest file of its part, even if it is refused. A reader has four requests out, so a crowd that is being refused raises the rate to what it needs. One restore gets more than it counts for, and cannot raise it.

**Cost.** Such a crowd can now fill a slow link, as can a member that asks at its limit. `feed_mbit` still bounds that.

**Test.** `ReplyPacerTest.ACrowdThatFellBehindAsTheLedgerTurnedBusyGainsOnIt` was expected to fail. Its readers now report their requests, as `RecentSeals` does.
