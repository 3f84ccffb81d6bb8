# BOOK-5: a wire that was booked late went by today's loans

**Found by** the tester of loans.

**How it showed.** A wire of ten days ago repaid a loan of today. A reversed wire could not be booked again behind a later one. After new terms with another time zone, a wire of `owed` left a day's interest.

**Cause.** Loans were taken by due date alone. Interest that later wires had paid was set against what had accrued by the earlier day. An undated wire took the day of the line's present terms.

**Fix.** `LoanBook::complete` passes over the loans that came after the day, and names a loan so that the books do so too. Later wires count first against what accrued later. An undated wire takes its day from the loans that it pays. If their calendars differ it states none, and each takes the day of the seal.
The rules that book a payback are unchanged, so history stays, and a borrower on 0.5 agrees.

**Left.** A payback can name one loan. One that must pass over a newer loan before two older ones gets `no_debt`, with the advice to book one for each loan. Doing better needs a new ledger format.

**Tests.** `Wires.OneThatIsBookedLatePassesOverTheLoansThatCameAfterItsDay`, `Wires.OneThatIsReversedCanBeBookedAgainBehindALaterOne` and `Wires.WhatLoansOweSettlesThemWhateverTheirTimeZones` fail on 0.5.
