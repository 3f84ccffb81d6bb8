# NODE-12: a relay switches its feed to the founders' fork, and keeps it once the true ledger is back

**Open.** It needs the disk images that the runbook forbids, and a second relay that missed the change, as in [CORE-14](CORE-14-joiners-that-redial-slowly.md).

**Found by** the tester of changes of validators.

**How it shows.** Founders on old disks make more seals than the true ledger has. The joiners start, and [bring back the true ledger](NODE-8-founders-that-held-an-election.md). The relay that saw the change still serves the fork, and says that it is ready.
A running wallet commits but stays `catching_up`, until the relay is restarted. A wallet that is rebuilt through that relay shows the fork's balances, and its feed stops. Restarting the relay did not mend that wallet.

**Cause.** `Mirror::publish` answers a seal that does not follow by starting again 8 seals earlier, from the same validators. Only calls carry `Pledger-Updates`, so the feed is also taken from validators whose ledger lacks a known update.
The relay then waits for a seal past the fork's last.

**Not tried.** Reads of the feed could carry that header too, and a validator that lacks the update could refuse them.

**Test.** `RelayCoreTest.ItServesTheTrueLedgerOnceFoundersOnOldDisksHaveGivenUpALongerOne` is expected to fail. It also shows that a restart of the relay cures it.
