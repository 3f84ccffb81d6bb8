# BOOK-18: a slow clock that is put right dates a waiting wire back

**Fixed. Found by** the tester of the clients' record, before release 0.6.

**How it showed.** A bank's wallet had a clock that was 20 days slow, and had read the true date in a seal. A clerk entered a wire of 50,000.00, which awaited approval. The clock was put right, and the wire approved. It was dated 20 days before its entry and paid 900.00 of interest in place of 1,600.00, so the borrower owed 381.89 too little. If the clock stays slow, the wire gets the right day.

**Cause.** The time of entry is saved by the wallet's own clock. `Lending::complete` corrects it by the error that the clock has in the wire's turn, and by then there is none.

**Fix.** The desk saves the ledger's time with each request, as a correction to `entered_ms`, and nothing corrects it later. A wire is not taken while the wallet is unsure of that time. See [the design](../ledger-clock.md), which has the cost.

**Tests.** `bug_BOOK_18_*` and `Days/WrongClock.AWireKeepsTheDayOfItsEntry*`.

**The tester of the fix** put a slow clock right in two steps on an idle ledger, and had held wires approved after a group's members with other clocks had been killed. Every wire had the right day.

**The tester of the repair** changed a wallet's clock across a kill while a wire waited, and the wire kept the day of its entry. That was from 20 days fast to right. A start with a slow clock was not staged, since that wallet reached no relay, probably because the certificates were newer.
