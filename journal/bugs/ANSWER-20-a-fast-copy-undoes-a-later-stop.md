# ANSWER-20: a copy with a fast clock undoes a later stop

**Found by** the tester of the clients' record, before release 0.6.

**How it showed.** A second copy of a bank's wallet had a clock that was a minute fast. A resumption awaited approval there. Ten seconds later a stop committed at the first copy, and the second read it. The resumption was not withdrawn, so its approval opened the line again. With a right clock it ends as `withdrawn`. The manual says that the last stop or resumption that was entered decides, and asks for no right clock at a wallet.

**Cause.** `OpenRequests::on_committed_elsewhere` compares the time of the stop's seal, which the validators give, with the time of entry by the copy's own clock. So a resumption survives if the stop follows it by less than the clock's error. Terms go through the same comparison. This is a further form of ANSWER-15.

**Fix.** A [stamp](ANSWER-15-another-copys-resumption-undoes-a-stop.md) carries its time of entry by the ledger's clock, which each copy takes from its [`LedgerClock`](../ledger-clock.md) at the entry.
The first fix, `ClockError`, bounded the clock's error by seals and confirmations, and converted by the error of the present. So a clock that was set while a switch waited misdated it. Wires needed the ledger's time at their entry too, and one mechanism now serves both.

| Option | Verdict |
| --- | --- |
| Use no clock, and order entries by the ledger position that each copy had read | Not built. Two entries that both wait on an idle ledger have the same position, and a copy that is cut off would lose every later entry |
| Take the age of the newest seal for the error | Not built. A copy that had lost its relay would take its right clock for fast, and withdraw a later request |
| Ask the ledger for a seal at each entry | Not built. A relay could tell a stop from a draw by that call |

**Cost.** Two entries within a second or two of each other can swap if a clock is wrong.

**Tests.** `bug_ANSWER_20_*` was expected to fail, and passes. `BanksClock.*` cover a late feed, clocks that are set, and a restart.

**The tester of the fix.** A copy's clock was set while its relay was down. With `ClockError`, a later stop was withdrawn in one case, and an earlier resumption undid a stop in two. All three pass with `LedgerClock`, which is the only mechanism left. A paused machine gave [ANSWER-33](ANSWER-33-a-paused-copy-withdraws-a-later-stop.md).

Another tester ran two copies whose clocks were up to five minutes fast, and put one right while a resumption waited. The later entry decided each time, in both orders and across the loss of the relay.
