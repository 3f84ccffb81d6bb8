# CELL-16: a retry forgets that a corrected row was stated to be different

**Fixed.** **Found by** the tester of the fixes for clerks. The fix of ANSWER-40 caused it.

**How it showed.** `INV-7` was refused, and `INV 7` was another invoice. The row's corrected amount was that of `INV 7`, and the clerk ran `--try-again --different-rows 2`. The row was turned away as a lookalike, with the advice to state that it is different. If two corrected rows are spelt alike, both are turned away. Nothing is entered wrongly, and a single try with `--different` commits.

**Cause.** `different_rows` counts only while a file is read, and is not saved. `Imports::turn_away_if_alike` checks a retry's rows later.

**Fix.** The upload saves the statement with the import, and its retries heed it: see [one-test-of-likeness](../one-test-of-likeness.md). The API did not have to change.

**Test.** `bug_CELL_16_` in `tests/bugs/correction_bugs_test.py` was expected to fail until then.
