# STALL-9: catching up never ended over a slow link, or from coded history

**Found by** the relay trial, with 20 Mbit/s between the validators and a relay, and by the stress trial, with 50 ms between validators.

**How it showed.** In 94 s the link carried 234 MB of a feed of 65 MB, and the wallet read nothing. Other wallets got `catching_up`. A restore from coded history stood still for good.

**Cause.** Everybody's patience counted from the ask. A relay asked one more validator each second while the reply was coming. A validator sent nothing until it had rebuilt a whole range, and the relay gave up after 3 s. The wallet gave up after 6 s, and asked for the same range again, since only a reply that arrived could shorten it.

**Fix.**
- A relay asks another validator for old seals only if the reply has stopped, or has taken 30 s.
- A validator rebuilds no further segment for a read that is 500 ms old, and answers with what it has. A shard that is queued behind another from the same holder is not late.
- After a slow failure a wallet's ranges start again from one seal, and the wait for a request's oldest ask doubles, up to 96 s. The second ask goes on round the relays meanwhile, and may go to the same one. All this depends only on times and public sizes.

**What we did not do.** A relay could keep a fetch after its reader has left. But the wallet then asks for a shorter range, so the kept one would only share the link with it.

**Cost.** A validator that trickles can hold up a range of old seals for 30 s, where it could for 1 s. New seals are not affected.

**Tests.** `BusyFeed.OldSealsArriveThoughRelaysSuddenlyNeedLongForEach`, `RelayCoreTest.AnOldRangeThatIsComingSlowlyIsAskedForOnce` and `SlowLink.AReaderOfManyCodedSegmentsSoonGetsTheFirstOfThem` failed before. `SlowLink.AShardThatIsQueuedBehindAnotherIsNotAskedForElsewhere` came later, and fails without the change for queued shards.
On the trials' cases the wallet now catches up in 48 to 56 s, where the link needs 27, and in 9 s.
