# CELL-15: an upload that is sent again gets `reading_changed`

**Fixed.** **Found by** the tester of the fixes for clerks.

**How it showed.** A file had an extension above the acceptance of its loan, so the extension was left out and the rest was entered. The same call was then sent again, as the command and the page do after a lost answer. It got 409 `reading_changed`, and not its import.

**Cause.** The acceptance had made the extension a sound row, so the file no longer gave the requests of its preview.

**Fix.** If the call's `reading` names an import that the wallet has, the rows that this import left out are left out again. The readings are then compared as before, so other requests still get `reading_changed`. A new preview shows the cured row as new.

**Test.** `bug_CELL_15_` in `tests/bugs/correction_bugs_test.py` failed before.
