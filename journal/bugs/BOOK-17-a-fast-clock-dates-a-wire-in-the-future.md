# BOOK-17: a fast clock dates a wire in the future

**Fixed. Found by** the tester of the clients' record, before release 0.6.

**How it showed.** A bank's wallet had a clock that was 20 days fast, and said `ready`. A wire of 50,000.00 with no value date got one that was 20 days after its own seal. It paid 1,600.00 of interest where 900.00 was owed, and both sides' books then had 385.00 more to pay after 30 days. A clock that was eight hours fast, as when it is set to local time, cost a day's interest in the evening. The manual asks for no right clock at a wallet, and a clerk may not give a value date in the future.

**Cause.** `Lending::now_ms` takes the later of the wallet's clock and its last seal, so it corrects only a slow clock. `Lending::complete` dates the wire by that, and nothing compares the day with the ledger's time.

**Fix.** A bank's wallet has one notion of the ledger's time, `LedgerClock`. [Its design](../ledger-clock.md) has the options and the cost. A wire's day, the limits on value dates, the day of reports and the times in stamps all go by it.

**What 0.6 left.** An exporter checked a line's tenor and expiry by the later of its calendar and its newest seal. With a wrong clock it could refuse a payment that the line allows, or send one that was then returned.
Checking every exporter's clock was built, and cost too much.

**The last fix, in 0.7.** An exporter's wallet checks its clock as a bank's does, but only if one of its lines has a tenor or an expiry. Asking for a seal only before a refusal would still have drawn for a payment that a fast clock lets through, and the seal would have shown a relay what was entered. While the date is in doubt, the check at entry leaves the terms to the judge.
It costs such an exporter one empty seal at a start on an idle ledger, and at most one an hour while it is in use. Its first transaction after a start waits for that seal, and so for any mail before it.
My first version began the check as the terms were read. With a slow feed that asked for a seal at once, and so showed a relay which seal was the wallet's. It now begins at the next call or request (`BorrowersClock.*`).

**Tests.** `bug_BOOK_17_*`, `BanksClock.*`, and `Days/WrongClock.*` for a clock that is fast or slow, on an idle ledger. The borrower's lost its mark in 0.7, and has a twin for the expiry and a restart.

**The tester of the fix** tried clocks from 20 days slow to 20,000 days fast, jumps in an outage and under a file of 3,000 wires, a light wallet, validators of 0.5, and a group with three different clocks. Every wire had the right day. The fix caused [BOOK-19](BOOK-19-a-bank-keeps-a-time-that-was-held-back.md).

**The tester of the repair** entered a wire that had to wait at a wallet that was 20 days fast, killed the wallet, and started it with a right clock. The wire had the right day. That was one run, with no slow clock.
