# BOOK-7: between banks, the journals booked each wire twice

**Found by** the tester of loans.

**How it showed.** After one wire of 10,000.00, the lender's two journals credited `bank` with 20,000.00. The borrowing bank's statement called its loan a payback.

**Cause.** A payout between banks is also posted as a payback on the opposite line. Reports took all of that for a change of loans, even the part that only changes `set_off`.

**Fix.** A journal books `Posting::change_of_loans`, which between banks is the change of what is paid out above zero. A statement calls a posting that is wholly set off a `set-off`. Past periods change too.

**Cost.** A bank that has loaded such journals into its ERP must load them again.

**Test.** `LoanReports.AWireBetweenBanksIsInOneJournal` fails on 0.5.
