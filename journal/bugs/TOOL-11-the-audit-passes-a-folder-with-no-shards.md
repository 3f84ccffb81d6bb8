# TOOL-11: the audit says that a folder with no shards agrees

**Found by** the tester of the operator's tools, on release 0.5.

**How it showed.** All shards were removed from a stopped validator's folder. An audit with a peer's help said that the folder agrees, and exited 0. A flipped or cut shard passed too. What it said of the ledger was true.

**Cause.** `Sources::read_coded` takes coded seals from the peer, and nothing compares the folder's own shards.

**Fix.** The audit reads every block of each folder's shards, and says of how many segments a folder has no sound one. It still exits 0, since the ledger is sound, and a validator that is rebuilding lacks shards too.

**Test.** `bug_TOOL_11_*` failed first.

**The tester of the fix** flipped a shard's first, middle and last byte, cut it and emptied it. The audit named each, and passed the sound folder both running and stopped. The fix's test is stricter than the one before.

**What is left.** A shard that was copied from another validator passes as the folder's own, though the ledger then has one shard fewer. `count_lacking_shards` takes the holder from the shard's own label, since the audit is not told whose folder it reads. `bug_TOOL_11_the_audit_notices_a_peers_shard` is expected to fail.
