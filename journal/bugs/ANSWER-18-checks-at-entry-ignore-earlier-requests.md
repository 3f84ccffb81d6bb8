# ANSWER-18: a wire is checked without the requests that its clerk entered before it

**Fixed. Found by** the tester of the clients and their record, before release 0.6.

**How it showed.** One call reversed the wire that had settled an invoice, and booked the right wire for that invoice. The second got 404, since the member "owes nothing" on it. In a file it is a bad row. Likewise a dated wire got 400 after the acceptance of an older loan in the same call. Sent one by one they commit, and one clerk's requests are to get the outcomes of running them in order.

**Cause.** `loan_of_invoice` and `check_was_paid_out` in `loan_requests.cpp` go by the sealed loans at the entry.

**Fix.** Where the sealed loans would turn a payback down, both checks ask `ComingLoans`. It has the acceptances and reversals that are ahead of a new request, and the good rows further up in the file. An invoice may be one that is being accepted, or one that the reversed payback or a later one paid. The wire is still split in its turn.
Holding the call until the earlier requests are sealed would be exact, but a file is checked before any of its rows is entered.

**Cost.** These checks catch slips, and behind an open reversal they are lenient. A wire may name an invoice that a later payback still settles, and is then booked as one that names a settled loan by its id. A date before every loan is left to the judge. A check that fails reads the wallet's open requests once.

**Tests.** `bug_ANSWER_18_*`, `Wires.OneIsCheckedAfterTheAcceptancesThatWereEnteredBeforeIt` and `Wires.ARowMayNameAnInvoiceThatAReversalAboveItOpensAgain`.

**The tester of the fix.** Requests about loans went one by one to a line, and in one call with kills to its twin, on three seeds. The answers agreed. On one seed a loan differed by 0.95 between principal and interest, and agreed five seconds later, as it would while a credit is being settled. The test is stricter, since the wire must now commit.
