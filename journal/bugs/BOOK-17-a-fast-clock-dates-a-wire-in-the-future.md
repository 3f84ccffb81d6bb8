# BOOK-17: a fast clock dates a wire in the future

**Fixed in part. Found by** the tester of the clients' record, before release 0.6.

**How it showed.** A bank's wallet had a clock that was 20 days fast, and said `ready`. A wire of 50,000.00 with no value date got one that was 20 days after its own seal. It paid 1,600.00 of interest where 900.00 was owed, and both sides' books then had 385.00 more to pay after 30 days. A clock that was eight hours fast, as when it is set to local time, cost a day's interest in the evening. The manual asks for no right clock at a wallet, and a clerk may not give a value date in the future.

**Cause.** `Lending::now_ms` takes the later of the wallet's clock and its last seal, so it corrects only a slow clock. `Lending::complete` dates the wire by that, and nothing compares the day with the ledger's time.

**Fix.** A bank's wallet has one notion of the ledger's time, `LedgerClock`. [Its design](../ledger-clock.md) has the options and the cost. A wire's day, the limits on value dates, the day of reports and the times in stamps all go by it.

**What is left.** An exporter checks a line's tenor and expiry by the later of its calendar and its newest seal, as before. With a wrong clock it can refuse a payment that the line allows, or send one that is then returned by the time of its seal. No book is wrong.
Checking every exporter's clock was built, and cost too much. A cure might ask for a seal only before such a refusal.

**Tests.** `bug_BOOK_17_*`, `BanksClock.*`, and `Days/WrongClock.*` for a clock that is fast or slow, on an idle ledger. The borrower's is expected to fail.

**The tester of the fix** tried clocks from 20 days slow to 20,000 days fast, jumps in an outage and under a file of 3,000 wires, a light wallet, validators of 0.5, and a group with three different clocks. Every wire had the right day. The fix caused [BOOK-19](BOOK-19-a-bank-keeps-a-time-that-was-held-back.md).

**The tester of the repair** entered a wire that had to wait at a wallet that was 20 days fast, killed the wallet, and started it with a right clock. The wire had the right day. That was one run, with no slow clock.
