# BOOK-3: two copies booked paybacks from the same books

**Found by** the tester of loans.

**How it showed.** Paybacks of 10,000.00 and 500.00 both committed on a loan of 10,000.00. Two wires each took the whole fee and interest.

**Cause.** Each copy checked the line alone, and their transactions conflicted only if they happened to share a note.

**Fix.** Each transaction with a payback, a reversal, a cancellation or an extension takes its line's next *serial*, which is a request key. Only one of two commits, and the other copy judges again. See [the decision](../wires-in-their-turn.md).

**Cost.** One of a transaction's 64 keys. Such transactions on one line are sent one commit after another, whoever entered them. A copy may wait for as long as the other has a stream of them on that line.
A copy of 0.5 takes no serial, and shows each of the other's as a withdrawn `return-release`.

**Left.** Acceptances take no serial. If one copy accepts a loan that is next to be paid just as another's wire is sent, the wire is split without that loan. No charge is taken twice, and the line is not overpaid.

**Test.** `Loans.TwoCopiesCannotPayBackMoreThanWasLent` fails on 0.5. `loan_sim` races two copies' wires and corrections.
