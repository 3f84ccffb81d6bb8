# TOOL-11: the audit says that a folder with no shards agrees

**Open. Found by** the tester of the operator's tools, on release 0.5.

**How it showed.** All shards were removed from a stopped validator's folder. An audit with a peer's help said that the folder agrees, and exited 0. A flipped or cut shard passed too. What it said of the ledger was true.

**Cause.** `Sources::read_coded` takes coded seals from the peer, and nothing compares the folder's own shards.

**Fix to try.** Check each folder's shards, or say which seals came from elsewhere and that the shards were not checked.

**Test.** `bug_TOOL_11_*` in `tests/bugs`, which is expected to fail.
