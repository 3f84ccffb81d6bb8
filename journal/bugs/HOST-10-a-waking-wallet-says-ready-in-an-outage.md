# HOST-10: a hosted wallet that wakes in an outage says `ready`

**Found by** the tester of clients, on release 0.5.

**How it showed.** Forty seconds after the only relay stopped, the host said `unreachable`. A member's `/readyz` said `ready`, and in two of three tries its balances had `ledger_reachable: true`. A wallet that stays open does notice, but one that is probed less often than `linger_ms` never does.

**Cause.** `catch_up` in `hosted_follower.cpp` borrows the host's confirmation from before the outage, and `Health` starts as if it had just probed.

**Fix.** A hosted wallet starts as never probed, so its first `/readyz` asks the validators. Balances do not wait for a probe, so the mailroom tells the wallets of its own outage, and `ledger_reachable` heeds that.

**What failed.** Lending no confirmation during an outage gave true answers too. But a wallet that is not ready never closes and takes no request, so probes alone would have filled the host.

**Cost.** One call to the validators for a `/readyz` that wakes a wallet.

**Test.** `bug_HOST_10_*` in `tests/bugs`.
