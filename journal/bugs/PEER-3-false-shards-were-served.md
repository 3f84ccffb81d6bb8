# PEER-3: one holder's false shards made sound validators serve false seals

**Found by** the tester of the validators' core.

**How it showed.** An operator added a multiple of CRC-32C's polynomial to its own shards. The six sound validators then served hundreds of false files, and an audit of a sound folder failed.

**Cause.** Decoded files were checked only by their checksums. Those are linear, as the code is.

**Fix.** Each validator keeps a SHA-256 of every stripe in `stripes-N`, and checks each stripe that it decodes, the table's too. It makes them as it codes a segment or rebuilds its shard. For a segment that an earlier release coded, the first read fetches all of it and checks it against the shards' hashes in the ledger.

**Not chosen.**
- Checking files against headers that chain to a certificate. A replaced machine has no old certificates, and a read of any part would need the scan files up to the next one.
- Fetching one spare shard. Two holders could forge that check, and a bare majority may have no spare.
- Hashes in the segment's description. Segments that exist would stay unprotected.

**Cost.** The file is under a hundredth of the shard. Coding hashes the content once more, a read hashes what it decodes, and a rebuild hashes the whole content twice where it hashed only its own shard. After the upgrade, each validator fetches an old segment whole the first time that it is read.

**Tests.** The three of `FalseShards`, with two lying holders. Two were seen to fail without the fix, and the one for a rebuilt shard was made stricter afterwards. The simulator's liar now forges blocks too, which broke `one_history` in 5 of its 240 fixed seeds without the fix.

**The tester of the fix** restored a wallet from segments that the real 0.5 had coded, with three of seven validators down, and found nothing. It forged no new kind of shard.
