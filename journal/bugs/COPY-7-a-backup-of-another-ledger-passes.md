# COPY-7: a backup of another ledger passes its check

**Fixed. Found by** the tester of the operator's tools, on release 0.5.

**How it showed.** A party had used one seed and passphrase at a rehearsed founding too, and restored the rehearsal's backup by the runbook. `wallet check` and `reset-admin --restored` exited 0. The wallet then ended with "this wallet's store belongs to another ledger". The sound data was still in `data-until-*`.

**Cause.** `check_restorable` compared only the seed. The ledger was first compared at the start, in `bookmark.cpp`.

**Fix.** The check compares the ledger of the backup's cursor with the wallet's charter. It costs one more read.

**Test.** `bug_COPY_7_*` in `tests/bugs`, which failed before the fix.

**The tester of the fix** saw a sound backup of a running wallet pass the check. The staged test is stricter, since it also checks the message.
