# TOOL-11: the audit says that a folder with no shards agrees

**Found by** the tester of the operator's tools, on release 0.5.

**How it showed.** All shards were removed from a stopped validator's folder. An audit with a peer's help said that the folder agrees, and exited 0. A flipped or cut shard passed too. What it said of the ledger was true.

**Cause.** `Sources::read_coded` takes coded seals from the peer, and nothing compares the folder's own shards.

**Fix.** The audit reads every block of each folder's shards, and says of how many segments a folder has no sound one. It still exits 0, since the ledger is sound, and a validator that is rebuilding lacks shards too.

**Test.** `bug_TOOL_11_*` failed first.

**The tester of the fix** flipped a shard's first, middle and last byte, cut it and emptied it. The audit named each, and passed the sound folder both running and stopped. The fix's test is stricter than the one before.

**The second fix.** A shard that was copied from another validator passed as the folder's own, since the audit took the holder from the shard's label. A validator now notes its id in the file `owner` at each start. A folder that release 0.6 has never run on is taken for that of most of its shards. `bug_TOOL_11_the_audit_notices_a_peers_shard` failed before, and now also copies all of them.

**The tester of the second fix** audited nine folders that release 0.5 had coded, before and after the upgrade, and those of a joiner, a removed validator and one with a damaged `owner`. None was faulted. A copy of another validator's whole folder has its `owner` too, and so passes as that validator's. The test is stricter than before.
