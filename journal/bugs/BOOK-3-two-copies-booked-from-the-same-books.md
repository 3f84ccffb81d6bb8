# BOOK-3: two copies booked paybacks from the same books

**Found by** the tester of loans.

**How it showed.** Paybacks of 10,000.00 and 500.00 both committed on a loan of 10,000.00. Two wires each took the whole fee and interest.

**Cause.** Each copy checked the line alone, and their transactions conflicted only if they happened to share a note.

**Fix.** Each transaction with an acceptance, a payback, a reversal, a cancellation or an extension takes its line's next *serial*, which is a request key. Only one of two commits, and the other copy judges again. See [the decision](../wires-in-their-turn.md).

**Cost.** One of a transaction's 64 keys. Such transactions on one line are sent one commit after another, whoever entered them.
A copy of 0.5 takes no serial, and shows each of the other's as a withdrawn `return-release`.

**Acceptances** took no serial at first, so one could overtake another copy's wire, which was then split without that loan. The fear was that each serial would wait for a seal, since only a seal confirms an acceptance.
The next serial now goes on the acceptance's receipt, as it does on a payback's. The clerk's answer still waits for the seal. One run of `bench/one-machine paybacks` before and one after, on a loaded machine, had a p99 of 1.66 s and 1.27 s, so no cost showed.
A serial only for an acceptance that jumps the queue of loans was reasoned through. It misses a loan that the accepting copy has not read yet.

**Test.** `Loans.TwoCopiesCannotPayBackMoreThanWasLent` fails on 0.5. `loan_sim` races two copies' acceptances, wires and corrections.

**The tester of the fix** ran streams of wires, reversals and acceptances at two copies, and with kills at a group and at a light wallet. Both sides, and a borrower on 0.5, agreed to the cent with a sum of what was wired. A busy copy [starves the other](BOOK-3-a-busy-copy-starves-another.md).

Serials also reached disclosed statements. A copy that was upgraded after another kept that one's serials in its history, so every statement that it made was called false. It now leaves them out, as `OwnStatement.LeavesOutASerialThatAnOlderReleaseTookForARequest` checks.
Release 0.5 still takes them for requests. So it calls a newer bank's true statement false, and a statement that a copy on 0.5 makes beside a newer copy fails at a newer reader. Listing serials in statements would cure both, but would put a meaningless entry beside every payback for good. Extracts and receipts check in both directions.
The late copy also counts serials from zero, so its first payback waited 16 s for that key to expire.

`Wires.OneThatAnotherCopysAcceptanceOvertakesPaysThatLoan` first built the acceptance by hand, with no serial, so no wallet could have passed it. It now has a real second copy.

**The tester of the second fix** ran random acceptances, wires and corrections at two copies with kills and pauses, and across the upgrade from 0.5, and found no wrong split. The rewritten test also checks the loan, and the model now races acceptances, so both are stricter.
