# LAG-13: one false Confirm hangs a starting wallet

**Found by** the tester of the core, before release 0.6.

**How it showed.** A proxy with one validator's own key raised the position in a single reply to a Confirm, as a wallet started. The wallet said that it had read 7 of 1,000,000,008 records, and refused a draw with `catching_up`. It stayed so after that validator was killed and the others had committed more, until it was restarted. With the position unchanged, 25 starts in a row were sound. The README says that one liar can only give a false quick answer and slow others.

**Cause.** `FeedFollower::catch_up` waits for the position of the first reply, and never asks again. `confirmed_` only rises. `Health` lets a later and lower word replace an earlier one, but `Wallet::on_ready` does not depend on it.

**Fix.** A position that the feed has not shown after two seconds is put to other validators. It stands once one of them says as much. It gives way once two of them, asked later, have both given lower ones. Lone wallets, hosted wallets and a host's reader share this, in `Client::confirm_to_await`.
Taking any one lower answer was not chosen. A wallet that is far behind would ask until it met the liar, and then say `ready`.

**Cost.** A wallet whose feed is over two seconds behind sends one or two more Confirms. That depends on the public feed, and not on its mail.

**Test.** `bug_LAG_13_*` failed first, and now waits 90 s in place of 15 for what never came before. `ALoneWord.*` has the rule.

The tester's script draws three seconds after the start, and gets a true `catching_up` just before the wallet recovers. It passes once it waits for `ready`.

**The tester of the fix** found the same mistake in `Confirmer`, also in 0.5. One false position in the Confirm of a draw that had to be refused left it pending, with that clerk's next draw, while the wallet said `ready`. Killing the liar did not help. A position that the feed has not shown after ten seconds is now asked for again, by `confirm_to_await`. A wallet whose feed is that far behind so sends more Confirms, and a liar gets a second chance to understate a position. `bug_LAG_13_a_refusal_gets_over_one_false_confirm` failed first. The first test's longer wait still catches a hang.
