# BOOK-19: a bank keeps a time that a slow validator held back

**Fixed. Found by** the tester of the fix of [BOOK-17](BOOK-17-a-fast-clock-dates-a-wire-in-the-future.md), which caused it.

**How it showed.** Of three validators one was down, and another's clock was 20 days slow, which holds the ledger's time back. A bank's wallet with a right clock started. Then the third validator returned, and the ledger stayed idle.
A wire of 50,000.00 was dated 20 days before its entry and its own seal, and paid 900.00 of interest in place of 1,500.00. That day's value date was refused as one in the future.

**Cause.** `LedgerClock` cannot tell a fast calendar from a ledger that is held back, and corrects the calendar in both cases. Only a new seal ended that correction, and an idle ledger makes none.

**Fix.** While the calendar looks over ten seconds fast, the wallet has a seal closed each minute, unless one has come anyway.

**Cost.** An idle ledger gets an empty seal each minute for as long as a bank's clock is fast.

**What 0.6 left.** A wire that was entered on an idle ledger within a minute of the validator's return could still get the old day. A seal for each wire would cure that, but [would show a relay what is entered](../ledger-clock.md).

**The last fix, in 0.7.** While the calendar looks fast, every call that changes anything first waits for a seal that is closed after it came. So wires are not singled out, and a right clock pays nothing. Calls that come meanwhile share the next seal. Putting the clock in doubt for each call would have been less code, but doubt stops the planner, and a busy wallet would never have planned.
If no seal comes within ten seconds, the clock is in doubt, so wires get `catching_up` and all else is taken.

**Tests.** `BanksClock.FollowsAnIdleLedgerWhoseTimeIsNoLongerHeldBack` failed before the fix. `BanksClock.FollowsSuchALedgerAtOnce` lost its mark in 0.7, and `OneThatLooksFastTakesNoWire…` has the outage.

**The tester of the repair** ran the case again with the time held back for about ten seconds. Some 70 s after the validator's return, that day's value date was taken, and a wire had the right day and 1,500.00 of interest. No new case was tried.
