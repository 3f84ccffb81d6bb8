# COPY-9: a wallet from a seed with a past may not count as restored

**Fixed. Found by** the author of COPY-4's test, which now and then could not stage its case.

**How it showed.** A party drew once, and confirmed a second copy. Its first wallet, which had changed no clerk, was stopped, and another was made with `wallet init` from the seed. That one said `ready` in place of `restored` in 8 of 48 runs, and in 7 of 45 on release 0.5. So it asks for no confirmation.

**Cause.** The second copy's declaration gave the new store a place, after which it took no sign of a past. The earlier draw was reported in a task of its own, and so sometimes came too late.

**Fix.** Requests and marks are reported in the ledger's order. And a store from the seed records the ledger's position when it is made, so that a declaration from before then is a past too. See [the rule](../which-copy-replaces-which.md).

**Cost.** None.

**Tests.** `bug_COPY_9_*` was expected to fail, and now passes. `Copies/EveryHistory.*` has the case in which the declaration is the whole past.

**The tester of the fix** only read it. The staged test now demands a refusal straight after each of 20 rebuilds, with no wait, which is stricter.
