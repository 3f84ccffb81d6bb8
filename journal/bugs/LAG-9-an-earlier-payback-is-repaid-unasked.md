# LAG-9: a light wallet repays a payback from before `repay-unasked on`

**Fixed. Found by** the tester of clients, on release 0.5.

**How it showed.** A payback committed behind 40 rows of mail. Three seconds later the borrower turned `repay-unasked` on, which covers only later paybacks, and the wallet repaid it. A full wallet leaves it alone.

**Cause.** `set_repays_unasked` in `lending.cpp` starts at the head, which is behind the tip while mail waits.

**Fix.** It starts at the tip, which is where a full wallet's head would be.

**Cost.** None.

**Test.** `bug_LAG_9_*` failed before the fix.

**The tester of the fix** only read it, and found nothing. Its test is as strict as before.
