# NODE-12: a relay switched its feed to the founders' fork, and kept it once the true ledger was back

**Found by** the trial of changes of validators. It needs the disk images that the runbook forbids, and a second relay that missed the change, as in [CORE-14](CORE-14-joiners-that-redial-slowly.md).

**How it showed.** Founders on old disks made more seals than the true ledger had. The joiners started, and [brought back the true ledger](NODE-8-founders-that-held-an-election.md). The relay that had seen the change still served the fork, and said that it was ready.
A running wallet committed but stayed `catching_up`. A wallet that was rebuilt through that relay showed the fork's balances.

**Cause.** Only calls carried `Pledger-Updates`, so the feed was also taken from validators whose ledger lacked a known update. The relay then waited for a seal past the fork's last.

**Fix.**

- A relay's reads of seals and its probes carry that header too, and a validator whose ledger has fewer updates answers 503. With only such validators up, the relay is not ready.
- The relay that missed the change had the same fault once it heard of it. So a relay now drops the seals that it holds at every update, and not only at a removal. While it holds none, it does not stay ahead of the validators' newest seal.
- A wallet without relays sent no such header at all, as a reading of the code showed. Its calls and reads of seals now do. `HttpsTransport.WithoutRelaysItsCallsAndReadsOfSealsSayHowManyUpdatesItHasSeen` failed before.

**Not chosen.** A relay could keep its seals until the next one fails to follow. But an idle ledger makes no next seal, and a rebuilt wallet would read the fork meanwhile.

**What is left.** A relay that knows of no change serves the fork for as long as that is so, which is CORE-14. A wallet that has read the fork must be rebuilt. Validators of release 0.3 ignore the header.

**Cost.** After each update, wallets that are a few seals behind are served from the validators. For a moment, a validator that has yet to replay the update gives the relay no seal.

**Tests.** `RelayCoreTest.ItServesTheTrueLedgerOnceFoundersOnOldDisksHaveGivenUpALongerOne`, `ItDropsTheFoundersSealsWhenItHearsLateOfTheChange` and `FoundersOnOldDisks.GiveNoSealToARelayThatHasSeenTheChange` fail without it. The trial's scripts pass.
