# PAGE-10: two dialogs show a wire as $0.00

**Fixed. Found by** the tester of the clients.

**How it showed.** Reverse, beside a wire of 800.00 that had paid only interest, asked to reverse it "for $0.00". And after a refused wire was entered again under Pay back with a corrected sum, its Try again had $0.00 as the amount, which the wallet did not enter.

**Cause.** `undoButton` shows the payback's amount, which is only its principal. `askForDetails` gives a wire the amount 0 beside `wired`, and the dialog of Try again reads only the amount.

**Fix.** Both dialogs show the whole sum.

**Test.** `bug_PAGE_10_` in `tests/bugs/clerk_bugs_test.py` failed before.

**The tester of the fix** paid back a wire of interest alone on the page, which showed its whole sum and its parts, and read the other uses of `wholeSum`. Undo acceptance had a like fault between banks (PAGE-12, fixed). The commit only took the mark off its test, and no promise became weaker.
