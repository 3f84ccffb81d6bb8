# EPOCH-26: a draft counts a validator that is rebuilding as a holder of shards

**Fixed.** Release 0.6 fixed it in part, as told here, and [EPOCH-38](EPOCH-38-an-act-lost-what-it-did-not-declare.md) has the rest. **Found by** the tester of the core, before release 0.6.

**How it showed.** One of seven validators was replaced. It voted, and still lacked 14 shards, when five others went out of reach. The draft said nothing of history, needed no `--accept-loss`, and removed the five for good, though `--returning` would have kept their shards.
The ledger then committed, but no wallet could be restored from its seed, and the audit failed. When the replaced validator had finished rebuilding, all was well.

**Cause.** `has_reached` in `recovery/draft.cpp` takes a witness for a holder if it is not blank and has a later certificate. A testimony says nothing of shards. By the code, joiners, returning validators and the drafter itself are counted in the same way.

**Fix.** A testimony lists the segments of which the disk has a shard, and the draft counts only those, for the drafter too. It no longer counts a witness that is leaving, since the act removes it.
The draft used to stop at the first segment whose description it lacked, as a replaced drafter may. It now goes through all that the ledger records, and assumes the worst of those.

**What 0.6 could not know.** The list goes by the names of files, since opening every shard would hold the witness's log up for seconds. So a shard that has rotted still counts, which `AWitnessWhoseShardHasRottedIsNoHolder` shows as an expected failure. A validator that is named as returning cannot be asked, and counts on the drafter's word.

**Cost.** The testimony has one more field. Its form is new in 0.6 anyway.

**Tests.** `bug_EPOCH_26_*` was expected to fail, and now passes. `ShortOfShards.AWitnessThatVotesButHasYetToRebuildIsNoHolder` fails without the fix. Two staged tests forge a testimony byte by byte, and gained an empty list.

**The tester of the fix** ran the finder's script again, and it passes. The staged test lost only its mark. The two forged testimonies gained an empty list of shards and nothing else, so they are as strict as before.
