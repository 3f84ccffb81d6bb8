# PAGE-11: Lines on a past day fills Terms with that day's terms

**Fixed.** **Found by** the tester of the fixes for clerks.

**How it showed.** A line's rate had gone from 12% to 7%. With an earlier day under **At the end of**, Terms opened with 12%. A clerk who changed only the expiry would have put the old rate back. The other dialogs showed that day's figures too.

**Cause.** The buttons of a line take the row that is shown, whatever its day.

**Fix.** Lines has no buttons while it shows a past day, as Loans has none.

**Test.** `bug_PAGE_11_` in `tests/bugs/correction_bugs_test.py` failed before.
