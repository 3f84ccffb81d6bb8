# MONEY-1 to 4: holes in the fixes of who wires and of pairs

**Found by** the tester of those fixes, on real processes, each with a control. All four are open, no fix was tried, and none has a test in the project yet.

| Id | Rank | How it showed | Cause |
| --- | --- | --- | --- |
| MONEY-1 | 2 | An acceptance is held up on its way, the only wallet dies, and an older image is put back. The acceptance commits after the wallet has caught up, and `wire.by` is `another`, so nobody wires | `wallet/requests/book.cpp` takes anything after the catch-up for a live copy's |
| MONEY-2 | 2 | Acceptances are held up, a colleague enters a stop, and the wallet is killed and restarted. The stop is answered, and the acceptances then commit | `StopGate` knows only this run's drafts |
| MONEY-3 | 3 | A new clerk with a removed clerk's name is told to wire that clerk's acceptances | `contracts/pool/api/wiring.cpp` compares names alone |
| MONEY-4 | 3 | A draw-and-pay that failed under 0.3 shows as two rows, and Try again on the draw draws with no payment | `contracts/pool/wallet/pairs.cpp` links only pairs that are under way |
