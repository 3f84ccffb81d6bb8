# BOOK-3: two copies booked paybacks from the same books

**Found by** the tester of loans.

**How it showed.** Paybacks of 10,000.00 and 500.00 both committed on a loan of 10,000.00. Two wires each took the whole fee and interest.

**Cause.** Each copy checked the line alone, and their transactions conflicted only if they happened to share a note.

**Fix.** Each transaction with a payback, a reversal, a cancellation or an extension takes its line's next *serial*, which is a request key. Only one of two commits, and the other copy judges again. See [the decision](../wires-in-their-turn.md).

**Cost.** One of a transaction's 64 keys. Such transactions on one line are sent one commit after another, whoever entered them. A copy may wait for as long as the other has a stream of them on that line.
A copy of 0.5 takes no serial, and shows each of the other's as a withdrawn `return-release`.

**Left.** Acceptances take no serial. If one copy accepts a loan that is next to be paid just as another's wire is sent, the wire is split without that loan. No charge is taken twice, and the line is not overpaid.

**Test.** `Loans.TwoCopiesCannotPayBackMoreThanWasLent` fails on 0.5. `loan_sim` races two copies' wires and corrections.

**The tester of the fix** ran streams of wires, reversals and acceptances at two copies, and with kills at a group and at a light wallet. Both sides, and a borrower on 0.5, agreed to the cent with a sum of what was wired. A busy copy [starves the other](BOOK-3-a-busy-copy-starves-another.md).

Serials also reached disclosed statements. A copy that was upgraded after another kept that one's serials in its history, so every statement that it made was called false. It now leaves them out, as `OwnStatement.LeavesOutASerialThatAnOlderReleaseTookForARequest` checks.
Release 0.5 still takes them for requests. So it calls a newer bank's true statement false, and a statement that a copy on 0.5 makes beside a newer copy fails at a newer reader. Listing serials in statements would cure both, but would put a meaningless entry beside every payback for good. Extracts and receipts check in both directions.
The late copy also counts serials from zero, so its first payback waited 16 s for that key to expire.

The test that marks what is left failed 39 runs in 250, when the two copies drew the same hint. It now gives them different anchors.
