# CELL-12: one file draws an invoice in two spellings

**Fixed. Found by** the tester of the clients.

**How it showed.** A file had `2027/417` and `2027-417` with the same amount, and both were drawn with no question. So were `SI-417-A` and `SI 417 A`, `24EXP/417` and `24EXP-417`, and `SI#417` and `SI 417`. In a second file, or by itself, the later one is refused as a lookalike.

**Cause.** `Lookalikes::add` compares a file's own rows only if their references fit `kPlain`, which leaves out those that end in a letter, have other signs, or begin with a digit and go on with a letter or a slash. Nothing applies the rule for single requests to the rows of one file.

**Fix.** The rows of a file are also compared by `are_spelt_alike`, which is the rule for single requests. A row is compared with the first 64 that have its content, letters and digits, so that no file can make the check quadratic.

**Tests.** `bug_CELL_12_` in `tests/bugs/clerk_bugs_test.py` failed before. `Lookalike.TwoRowsOfOneFile…` has the other spellings.

**The tester of the fix** entered two such rows with `--different-rows`. The file and its result could both be uploaded again without that option, and the rows could be tried again. CELL-16 has what happens once they are corrected. The commit only took the mark off its test, and no promise became weaker.
