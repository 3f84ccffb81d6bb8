# CELL-13: a due date beside terms is dropped unasked

**Fixed. Found by** the tester of the clients.

**How it showed.** A `set-terms` row gave the end of its line under Maturity Date. Nothing was asked, and the line got no expiry. Under Final Maturity Date the wallet asks. A Due Date beside an acceptance is dropped too, even if it is not the payment's.

**Cause.** The due date is marked `is_in_any_list`, so that lists of invoices need no question. `DetailColumns::knows` applies that to every operation.

**Fix.** Beside terms or an acceptance, a clerk may well mean the due date to count. So there it is an unused column like any other, and the wallet asks about it.

**Test.** `bug_CELL_13_` in `tests/bugs/clerk_bugs_test.py` failed before.

**The tester of the fix** found that the wallet's own results raise no new question, even where extensions, terms and acceptances share a file. A Due Date beside acceptances is asked about once for a layout, and after that answer a differing date is ignored like any other unused cell. The commit only took the mark off its test, and no promise became weaker.
