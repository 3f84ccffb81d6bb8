# PEER-13: one false position in a verdict hangs a wallet

**Found by** the tester of the core and its readers, before release 0.6.

**How it showed.** One of three validators answered one transaction with `stale root` and a position of a billion, and was later killed. That draw and the clerk's next stayed pending for as long as they were watched, over a minute, while the wallet said `ready`. In another run the transaction did commit, and the reply had that position. The wallet then answered `catching_up` to every call for balances, though later draws committed. With true replies neither happened. One liar may give a false quick answer, but should otherwise only slow others.

**Cause.** This is the mistake of [LAG-13](LAG-13-one-false-confirm-hangs-a-wallet.md), whose fix covers only replies to a Confirm. `Outbox::on_reply` waits for the feed to reach an abort's position, and never asks again. `Outbox::on_commit` raises `committed_end_`, for which reads wait, and the certified seal with the true position never lowers it. `await_certified_seal` waits in the same way, which was not tried.

**Test.** `bug_PEER_13_*` has real processes, and is expected to fail.
