# VAULT-3: an archive could not bring back a ledger with a past

**Found by** the tester of the operator's tools.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With every disk lost, validators that had joined could not start | They asked only `join` whether they were admitted | They ask `archives` too |
| A new archive stayed at seal 0 once every founder was replaced | It asked only the members of the set that it knew | While none of those is in a quorum, it asks every address in its settings in turn |
| An archive on full or read-only storage exited | Its start always wrote the mark | That may fail if the storage has seals |
| A recent seal that was damaged on every disk stopped the ledger, and no log said why | Seals after the checkpoint were asked only of peers | `TailRepair` names the seal, and mends it from an archive |

**Cost.** A validator turns to the archives only after some seconds without progress, and starts again from its disk after each damaged stretch.

**Tests.** `ARecentSeal.ThatHasRottedOnEveryDiskIsMendedFromAnArchive`, and `tests/archive/past_test.py`. Each failed without its fix.
