# CELL-14: a corrected row repeats a request whose zeros it lacks

**Fixed.** **Found by** the tester of the fixes for clerks. It is another form of ANSWER-40.

**How it showed.** A spreadsheet had made `417` of `000417`, and the row was refused for a mistyped amount. A colleague drew `000417`. The clerk corrected her row and used `--try-again`, so 2,500.00 was drawn for an invoice of 1,250.00. Without her first upload the row is bad.

**Cause.** `Checks::check` heeded a file's lookalikes only for references that the wallet did not have. The check at a retry is that of single requests, which knows spacing and punctuation, but not what spreadsheets do.

**Fix.** A row that corrects a request which came to nothing is compared at its upload, as a new row is. A row that asks what its reference has asked before is still exempt.

**Tests.** `bug_CELL_14_` in `tests/bugs/correction_bugs_test.py` failed before. In `Lookalike.ACorrectedRowIsNotTriedAgain…` the colleague now enters the invoice between the upload and the retry, since the upload would otherwise be refused. It asserts the same balance, and that refusal too.

**The tester of the fix** corrected three refused paybacks in their file and tried them again. None was taken for a lookalike of its own first try.
