# COPY-9: a wallet from a seed with a past may not count as restored

**Open. Found by** the author of COPY-4's test, which now and then could not stage its case.

**How it showed.** A party drew once, and confirmed a second copy. Its first wallet, which had changed no clerk, was stopped, and another was made with `wallet init` from the seed. That one said `ready` in place of `restored` in 8 of 48 runs, and in 7 of 45 on release 0.5. So it asks for no confirmation.

**Cause.** It was not traced. By reading, the second copy's declaration calls `Restore::on_past_read`, after which `on_other_store` takes no sign of a past. The earlier draw may be reported in a task of its own, and so come too late.

**Fix to try.** Tell `Restore` of requests and marks in the ledger's order. Or let any other store's declaration be a sign to a store that has no place yet.

**Test.** `bug_COPY_9_*` in `tests/bugs`, which is expected to fail.
