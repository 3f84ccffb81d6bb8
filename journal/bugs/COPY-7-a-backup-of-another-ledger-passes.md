# COPY-7: a backup of another ledger passes its check

**Open. Found by** the tester of the operator's tools, on release 0.5.

**How it showed.** A party had used one seed and passphrase at a rehearsed founding too, and restored the rehearsal's backup by the runbook. `wallet check` and `reset-admin --restored` exited 0. The wallet then ended with "this wallet's store belongs to another ledger". The sound data was still in `data-until-*`.

**Cause.** `check_restorable` compares only the seed. The ledger is first compared at the start, in `bookmark.cpp`.

**Fix to try.** Compare the backup's bookmark with the charter in the check.

**Test.** `bug_COPY_7_*` in `tests/bugs`, which is expected to fail.
