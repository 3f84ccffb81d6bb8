# CORE-8: a joiner whose `validator-set` was damaged could not start

**Found by** the ledger's trial.

**How it showed.** The genesis does not name a joiner, so without that file, and with nobody in `join` to ask, it did not know that it was a validator.

**Fix.** The fix of LOSS-8 put a second copy beside the keys, and a start takes the newer of the two. That cured this too, so only a test was added. A joiner that loses both copies still needs `join`.

**Test.** `test_a_joiner_whose_set_is_damaged_starts_with_nobody_to_ask`, which fails if both copies are damaged.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). The test fails if a start reads only the copy in the data folder.
