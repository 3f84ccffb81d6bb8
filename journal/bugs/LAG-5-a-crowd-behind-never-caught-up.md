# LAG-5: a crowd that fell behind as the ledger turned busy never caught up

**Fixed. Found by** the tester of known issues, on release 0.5. It is what was left of [LOAD-4](LOAD-4-banks-that-never-caught-up.md).

**How it showed.** After a stall of 15 s, 240 banks on a relay with default settings fell ever further behind, while the relay stayed at 200 MB/s.

**Cause.** The relay's rate was capped by the past demand for the newest seals, and these readers had never asked for a large newest seal.

**What failed.** [This patch](../counting-readers-behind.patch) counts each request for older seals as demand for a quarter of the newest file of its part, even if it is refused.
With an earlier form of it, the last bank was 94, 117, 117, 113, 107 and 107 seals behind, ten seconds apart. So the banks kept up, and hardly gained. It also lets the crowd in `ACrowdThatHasFallenBehind...` read 51 seals, where that test allows 47.
The machine was busy, and the script passed once on it with no fix at all, so one run proves little.

**Why there is a cap.** A relay that does not know its link's rate spaces its replies, or each seal's burst would hold up calls. It cannot give old seals "what is left over", since it does not know what that is, and without a cap one restore would fill the link.

**Fix.** It counts the wallets that have asked for older seals in the last few seconds, by certificate and address, and allows for each the ledger's present rate of those files. So a crowd gets what it would take if it were level, with the usual half on top, and a restore counts as one wallet.
Requests and connections would both miscount: a wallet waits for its replies, and has up to four ranges open on each stream. We first used the count only as a cap, and the rate then took too long to climb to it.

**Result.** In the tester's script the relay sent 426 and 441 MB/s, and the last bank was 60 seals behind after ten seconds and 1 after twenty.

**Cost.** The relay keeps a hash for each such wallet in memory. Copies of one wallet that share a certificate and an address count as one.

**Tests.** `RecentSeals.ACrowdThatFellBehindAsTheLedgerTurnedBusyGainsOnIt` was seen to fail without the fix. It replaces the pacer's test of that name, whose readers had no names, and adds an upper bound. `OneRestoreDoesNotRaiseTheRate` guards the cap.

**The tester of the fix** ran the script once, with one bank that did not stall and whose calls used the same relay. While the crowd caught up, that bank was at most 6 seals behind, and its slowest read took 50 ms. The link had no limit, so this cannot show how calls fare on a full one. The new test has the old one's lower bound, and an upper one too.
