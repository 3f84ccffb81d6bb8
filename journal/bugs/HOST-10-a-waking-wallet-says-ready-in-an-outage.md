# HOST-10: a hosted wallet that wakes in an outage says `ready`

**Found by** the tester of clients, on release 0.5.

**How it showed.** Forty seconds after the only relay stopped, the host said `unreachable`. A member's `/readyz` said `ready`, and in two of three tries its balances had `ledger_reachable: true`. A wallet that stays open does notice, but one that is probed less often than `linger_ms` never does.

**Cause.** `catch_up` in `hosted_follower.cpp` borrows the host's confirmation from before the outage, and `Health` starts as if it had just probed.

**Fix.** A hosted wallet starts as never probed, so its first `/readyz` asks the validators. Balances do not wait for a probe, so the mailroom tells the wallets of its own outage, and `ledger_reachable` heeds that.

**What failed.** Lending no confirmation during an outage gave true answers too. But a wallet that is not ready never closes and takes no request, so probes alone would have filled the host.

**Cost.** One call to the validators for a `/readyz` that wakes a wallet.

**Test.** `bug_HOST_10_*` in `tests/bugs`.

**The tester of the fix** woke a wallet with one of two relays down, with no quorum, and with both relays paused. Its `/readyz` was right each time, and `ledger_reachable` followed within seconds. But its metric `ready` said 1 throughout an outage. That now heeds the host too, and has a test in `image_bugs_test.py`, which failed first. The row's first test is stricter than before. Once, a new member's wallet stayed open for a whole outage, as one did before the fix. Probes alone did not repeat that, and its cause is unknown.
