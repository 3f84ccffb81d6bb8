# LAG-13: one false Confirm hangs a starting wallet

**Open. Found by** the tester of the core, before release 0.6.

**How it showed.** A proxy with one validator's own key raised the position in a single reply to a Confirm, as a wallet started. The wallet said that it had read 7 of 1,000,000,008 records, and refused a draw with `catching_up`. It stayed so after that validator was killed and the others had committed more, until it was restarted. With the position unchanged, 25 starts in a row were sound. The README says that one liar can only give a false quick answer and slow others.

**Cause.** `FeedFollower::catch_up` waits for the position of the first reply, and never asks again. `confirmed_` only rises. `Health` lets a later and lower word replace an earlier one, but `Wallet::on_ready` does not depend on it.

**Fix to try.** While a position is not reached, ask another validator, and wait only for the lower answer.

**Test.** `bug_LAG_13_*` in `tests/bugs`, which is expected to fail.
