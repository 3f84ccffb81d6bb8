# BOOK-10: after a recovery, a wire repays another loan

**Fixed. Found by** the tester of the clients and their record, before release 0.6.

**How it showed.** A bank reversed a payback, booked the right wire, which settled a loan of 10,000, and then accepted a loan that was due sooner. A recovery lost all that, and the bank confirmed before its borrower. The acceptance came back before the wire, whose principal then went to the newer loan. The settled loan was open again and owed 10,000. A random load met this unstaged.

**Cause.** The wire lacks cash until the borrower's refund comes, so `Replay::take_turn` passes over it. That holds up later steps to the same member only if the obstacle is `awaited` or `unprovable`, and this one is `refusal`.

**Fix.** A step that is passed over, for whatever reason, holds up the later steps to its counterparty. A new request that books loans waits for the lost ones that book that line's loans, unless all of them only open one. [ANSWER-17](ANSWER-17-a-recovery-refuses-a-wired-invoice.md) has the mechanism.

**Cost.** A new acceptance or payback may wait for up to a day for its borrower's confirmation.

**Tests.** `bug_BOOK_10_*` and `AnAcceptanceDoesNotPassAPaybackThatWaitsForCash`, which was seen to fail without the fix. The seeded check now has due dates and paybacks that need a refund, and compares every loan.

**The tester of the fix** reran its script, which passes. Its test lost only its mark.
