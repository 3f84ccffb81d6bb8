# EPOCH-28: an act understates the history that it loses

**Fixed. Found by** the tester of the core, before release 0.6.

**How it showed.** Seven validators had the default `cached_rows`, so coded seals also stayed whole. One disk survived, with every seal from 6 on. The act said that the seals up to 5 were lost. The six new disks took a snapshot, and never got the seals from 6 to 87.
Once the survivor's cache had let go of them, which the tester hastened by lowering `cached_rows`, no validator had the seals up to 60. With two survivors nothing was lost.

**Cause.** `newest_undecodable` in `recovery/draft.cpp` excuses the seals that the drafter has whole. But `ShardKeeper` rebuilds a shard only from other shards, and drops whole seals on the strength of the earlier epoch's holders.
A test cluster that codes history sets `cached_rows` to 0, so no test had met this.

**Fix.** The history is kept. Validators' [reports of what they lack](EPOCH-19-no-margin-after-history-is-lost.md) also say from which seal on they have it whole. One that cannot get enough shards of a segment from before the recovery asks such a peer for the segment's content, and checks it against the recorded hashes as it does shards. Seal 1 is made again from the genesis, so a young ledger loses nothing.
A segment of which the drafter has dropped any other seal cannot be checked, and the act now declares it lost to its end. The act also names the seals that only the drafter has, and that validator drops no whole seals until as many validators [say that they hold them](EPOCH-31-a-drafter-that-wakes-drops-the-only-copy.md) as a new segment needs.
An offer that fails three times in a row no longer keeps a validator from being ready, so a liar cannot. It is still tried every 30 s.

**Not chosen.** Declaring those seals lost would give up history that a disk has. Only keeping them whole would fill that disk, since seals are dropped from the oldest on. Holding back the dropping after every recovery would do the same while returning validators are awaited.

**Cost.** The act has one more finding, and validators two more kinds of message. The drafter gives content at the pace of one rebuild, and at least `k` peers need all of it, which is hours for each 100 GB among 60. Its whole seals pile up meanwhile. If one of those seals is damaged, they go on piling up until its disk is replaced, which is safe once the others lack only that segment.
Seals that only another survivor has whole are fetched too, but the act calls them lost, and nothing keeps them for it.

**Tests.** `bug_EPOCH_28_*` was expected to fail, and now passes. `ShortOfShards.AYoungLedgerIsCodedAgainFromOneSurvivorsWholeSealsAndTheGenesis` fails without the fetching, and `WholeSealsStayUntilTheOthersHaveShardsAndOnlyWhatTheActNamesIsLost` without the holding back.

**The tester of the fix** found that a drafter which wakes from a pause could still drop the only copy, and repaired that as [EPOCH-31](EPOCH-31-a-drafter-that-wakes-drops-the-only-copy.md). Nothing more was lost when six joiners replaced the lost validators.
With that repair, the drafter was killed and started again, and a ledger that 0.5 had coded was recovered from one disk. A storm made nine such recoveries in a row under load, after which a wallet was restored from its seed and the audit passed.
The staged test asserts what it did, and only waits longer. A false offer of content and a nearly full disk were not tried.
