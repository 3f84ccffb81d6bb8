# SHEET-29: a file that waits behind a long one does not say that a row awaits approval

**Found by** the tester of the last fix of [SHEET-26](SHEET-26-rows-entered-as-part-of-another-file.md). It is open, and release 0.3 does not have it.

**How it shows.** A file of over 6,000 rows is stuck behind a row that awaits approval. A later file has one of the stuck rows above that held row.
It shows both as pending, and `pledger import` goes on waiting in place of exiting 3. Everything ends once the row is decided.

**Cause.** An import stops at the first pending row that a long one has under way, and counts nothing below it. That wait is [SHEET-22](SHEET-22-two-uploads-of-one-long-file.md)'s fix, and undoing it would get covered rows refused again.

**Tried.** Passing the rows that await approval cured the case in which such a row comes first. It brought back two forms of [SHEET-27](SHEET-27-no-order-behind-another-uploads-row.md) that 0.3 has too.
An extract with a stuck file's held row and its last row enters that last row early. And two uploads of one file take turns to enter it once the wallet holds its limit of 250,000 requests, so 467 rows committed below a refused one.

**The fix that is left to try.** An import should count every row that is entered already, and wait only before it enters a new row below one whose file is still being entered.

**Test.** `Importing.ThatRowAwaitsApprovalThereBelowOneThatIsStuckToo` is expected to fail.
