# BOOK-26: a late wire is said to be dated before its loan

**Fixed. Found by** the tester of the clients.

**How it showed.** A loan's principal had come back, it still owed interest, and a newer loan was open. A wire for that interest, with a value date three days back, got 400 "the value date is before the loan was paid out". So did a wire for a loan that had been out for 30 days, once 100 newer loans fell due before it. With 99 it committed.

**Cause.** `check_was_paid_out` reads only the first 100 open loans in the order of their due dates, and none that owes only charges. It refuses the request if all of those are newer than the value date.

**Fix.** The check reads every loan of the line on which anything is owed, the oldest first, until it finds one that was out on that day.

**Cost.** A payback that is dated before all its loans reads them all once before it is refused.

**Test.** `bug_BOOK_26_` in `tests/bugs/clerk_bugs_test.py` failed before.

**The tester of the fix** found that a file paid the cost once for each row, even with sound dates (BOOK-30, fixed). The search no longer takes the oldest first. The commit only took the mark off its test, and no promise became weaker.
