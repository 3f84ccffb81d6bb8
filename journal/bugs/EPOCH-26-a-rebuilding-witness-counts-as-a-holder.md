# EPOCH-26: a draft counts a validator that is rebuilding as a holder of shards

**Open. Found by** the tester of the core, before release 0.6.

**How it showed.** One of seven validators was replaced. It voted, and still lacked 14 shards, when five others went out of reach. The draft said nothing of history, needed no `--accept-loss`, and removed the five for good, though `--returning` would have kept their shards.
The ledger then committed, but no wallet could be restored from its seed, and the audit failed. When the replaced validator had finished rebuilding, all was well.

**Cause.** `has_reached` in `recovery/draft.cpp` takes a witness for a holder if it is not blank and has a later certificate. A testimony says nothing of shards. By the code, joiners, returning validators and the drafter itself are counted in the same way.

**A fix to try.** The testimony, or the witness's status, would say which shards it lacks.

**Test.** `bug_EPOCH_26_*`, which is expected to fail.
