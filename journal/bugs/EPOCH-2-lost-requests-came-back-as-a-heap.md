# EPOCH-2: lost requests were asked again as a heap

**Found by** the tester of recoveries, the reviewer, and the tester who followed up their leads.

**How it showed.** After `confirm-recovery` a bank made its mistakes again and withdrew their corrections. A stop passed 86 of 150 wired acceptances. A cut was released twice, a retried invoice was drawn or paid twice, and an auction's award was withdrawn.

**Cause.** The wallet took back only each request's last try, including its own duties. It checked all of them against one seal, and entered them at once, each in its clerk's lane.

**Fix.** It asks again in the old order, with every try, and checks each request in its turn. A request waits for what it needs from other members, and gets the new ids. Duties follow from the ledger. See [the design](../asking-again-as-a-history.md).

**Cost.** New requests wait until the lost ones have gone. A lost one may wait a day for another member. A store that 0.5 has already turned back asks again in the old way.

**Tests.** `recovery_replay_test.cpp`. Its stories and the seeded `RecoveredHistory` were seen to fail without the fix, except the two on stops that had to wait, which came later. The seeded check loses any suffix of a history of a bank and a borrower, with retries, paybacks, corrections and duties. It has no files, approvals, terms, acts or auctions.

## What the tester of the fix found

On real processes the tester lost random histories with wires, files, retries, corrections and unasked repayments, at lone, hosted and light wallets and at second copies, with kills and repeats during the replay. Twelve of thirteen came back whole. That one and three staged cases showed four forms that the fix had missed. The fix had changed no older test.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two banks were told to wire one invoice. Its first payment had been over a line, and now stood | The wallet left its own return to the ledger's state, and a later grant went first | Such a return is asked again like a clerk's |
| After midnight a confirmed wire ended as `no_debt`, and its loan lost a day. Under 0.5 the wire committed | A wire has its day, but the acceptance took that of its new seal | An acceptance or payback gets its old day as its value date |
| A new wire and a lost one both paid one fee. Under 0.5 they did not | The lost one waited for the borrower with its parts fixed, and the new one passed it | A new wire waits for the lost requests to its borrower |
| A refund drew 70 in place of 2, and a committed retry ended as `no_room` | A repayment of returned cash was traced to a payback, either because it passed its return or because the invoice's retry was open | It waits for the returns before it, and a retry that is in no seal yet does not count |

Each has a story in `recovery_replay_test.cpp` that was seen to fail without its fix. The random history now keeps every answer, though its refund draws 2 less than it had.

**Cost.** A new wire can wait a day for its borrower, and other requests pass it, even later rows of its file. If a returned payment never comes again, the bank's later lost requests on that line wait the day too. So that a repeat still finds a backdated request, any repeat may now leave out the value date, as a wire's already could.

**A late acceptance.** A recovery lost an acceptance that had come after another copy's stop. It waited for the wallet's duties, and the payment's return waited for it, so the line stood still for a day. It is now withdrawn at once, and the borrower takes the return for the lost cancellation. `APaymentThatWasAcceptedTooLateGoesBackAgainAndHoldsNothingUp` was seen to fail without that.

**Not tried.** A lost payment whose due date followed from a tenor, or whose line has expired since, is still judged by the day of its new seal.
