# BOOK-8: reports on loans were of another day than was asked for

**Found by** the testers of loans, of the wallet and of the page.

**How it showed.** A report until a midnight had the loans that were due that day as overdue, and a line as expired. The page's figure for a past day depended on the reader's time zone. `--on` listed a loan before its value date. West of UTC, a loan that was due today was in no week.

**Cause.** One time gave both the end of interest, which must be the midnight, and the day. The page sent its reader's midnight and no day. `--on` went by the day of booking if that was earlier. Weeks began on the day in UTC, and ages in each loan's calendar.

**Fix.** `Viewpoint::day_at` gives the day of a moment's last millisecond, and every report asks it. The page sends the day, with the time at which it has ended everywhere. `--on` goes by the value date. A loan is in a week only if it is not overdue, and the first week reaches back to any such loan.

**Cost.** `--on` a day of the coming week reads every loan, as a past day does.

**Tests.** The first three of `LoanReports` fail on 0.5.
