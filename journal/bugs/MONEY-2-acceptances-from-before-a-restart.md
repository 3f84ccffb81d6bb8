# MONEY-2: after a restart, a wallet's own acceptances committed after its stop

**Found by** the trial of the fixes of who wires, on real processes.

**How it showed.** Acceptances were held up on their way to the relay, and a colleague's stop rightly waited. The wallet was killed and restarted. The stop was answered, and the old transactions then committed:
45 and 20 of 60 acceptances in two runs, each with `wire.by` at `you`.

**Cause.** `StopGate` knew only this run's drafts. The new run drafted the stop ahead of acceptances that the last run had sent. By the same mistake, a stop that was on its way could be followed by the new run's acceptances.

**Fix.** The table `on_their_way.1` lists the stops and acceptances that may have been sent, and both kinds on one line only for a single transaction. After a start those that are listed are planned at once, and the other kind waits in the line's queue until they are in a seal.
A draft with no rival is listed when it is drafted, so the sync that every proof awaits covers it. One with a rival is listed when its turn comes, in the write that takes the rival off the list.
A transaction with both kinds was first listed as its stop, which caused [MONEY-6](MONEY-6-a-stop-that-shared-a-proof.md). The attempts that release 0.3 saved count as listed acceptances.

**Not chosen.** None of these was built.

| Option | Why not |
| --- | --- |
| A stop waits for every approved acceptance of an earlier run | One may be behind a row that awaits approval, as in [WIRE-16](WIRE-16-acceptance-after-the-stop.md). It also leaves the stop that is itself on its way |
| List whatever is drafted | Both kinds would be listed, and the new run could not tell which had been sent |
| Wait until the old roots have expired | It saves nothing, but holds a stop up for 16 s after each takeover |

**Cost.** One more row is written and erased for each acceptance and stop. A draft that had a rival waits for one more sync. After a restart a stop waits for a proof and a seal of the listed acceptances.

**Tests.** `StopsAcrossRestarts.NoAcceptanceOfTheWalletsOwnCommitsAfterItsStop` failed in 4 of its 60 stories before the fix. `tests/api/late_transactions_test.py` has the trial's case, and failed in 3 runs of 3.
