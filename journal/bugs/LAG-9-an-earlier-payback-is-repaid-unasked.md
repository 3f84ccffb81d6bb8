# LAG-9: a light wallet repays a payback from before `repay-unasked on`

**Open. Found by** the tester of clients, on release 0.5.

**How it showed.** A payback committed behind 40 rows of mail. Three seconds later the borrower turned `repay-unasked` on, which covers only later paybacks, and the wallet repaid it. A full wallet leaves it alone.

**Cause.** `set_repays_unasked` in `lending.cpp` starts at the head, which is behind the tip while mail waits.

**Fix to try.** Start at the tip, or at the position of the change's mark.

**Test.** `bug_LAG_9_*` in `tests/bugs`, which is expected to fail.
