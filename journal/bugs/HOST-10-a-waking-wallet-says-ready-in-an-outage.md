# HOST-10: a hosted wallet that wakes in an outage says `ready`

**Open. Found by** the tester of clients, on release 0.5.

**How it showed.** Forty seconds after the only relay stopped, the host said `unreachable`. A member's `/readyz` said `ready`, and in two of three tries its balances had `ledger_reachable: true`. A wallet that stays open does notice, but one that is probed less often than `linger_ms` never does.

**Cause.** `catch_up` in `hosted_follower.cpp` borrows the host's confirmation from before the outage, and `Health` starts as if it had just probed.

**Fix to try.** Give `Health` the mailroom's obstacle, and let a hosted one start as never probed.

**Test.** `bug_HOST_10_*` in `tests/bugs`, which is expected to fail.
