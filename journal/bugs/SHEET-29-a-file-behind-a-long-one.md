# SHEET-29: a file that waited behind a long one did not say that a row awaits approval

**Fixed** by [entering files whole](../pairs-and-files-whole.md): no import waits for another. The rest of this entry is from before that.

**Found by** the trial of the last fix of [SHEET-26](SHEET-26-rows-entered-as-part-of-another-file.md). No release has it.

**How it showed.** A file of over 6,000 rows was stuck behind a row that awaited approval. A later file had one of the stuck rows above that held row.
It showed both as pending, and `pledger import` went on waiting in place of exiting 3. Everything ended once the row was decided.

**Cause.** An import stops at the first pending row that a long one has under way, and counted nothing below it. That wait is [SHEET-22](SHEET-22-two-uploads-of-one-long-file.md)'s fix, and undoing it would get covered rows refused again.

**Fix.** While an import waits so, it searches the rest of its rows for those that await approval, and counts them until their hold ends or it reaches them.
It searches again whenever the wallet has a newer held request. The search saves nothing, and has no say in when a row is entered.

**Tried first.** Passing the rows that await approval cured the case in which such a row comes first. It brought back two forms of [SHEET-27](SHEET-27-no-order-behind-another-uploads-row.md) that 0.3 has too.
An extract with a stuck file's held row and its last row enters that last row early. And two uploads of one file take turns to enter it once the wallet holds its limit of 250,000 requests, so 467 rows committed below a refused one.

**Tried, and undone.** The search makes that passing needless, so a second change had the import wait at held rows too, and pass rows that are in conflict. That cured both forms, and the wait of a file that corrects a stuck row.
But the trial of this fix showed that short files then met [SHEET-31 and SHEET-32](SHEET-31-a-retry-overtook-its-own-file.md), which 0.3 spares them, and that a corrected extract entered the long file's last row early. Commit a439a456 has that design.

**Not chosen.** An import could pass every row that is entered already, and wait before the first new one. That would still miss a held row below a new one. And after a restart it would have to work out again which rows it had been waiting for.

**What is left.** A waiting import counts its other rows as pending until it reaches them. So `pledger import` goes on waiting for a file that has a stuck row and no row that awaits approval.
That includes a file whose new row will need approval once it is entered, for which 0.3 exits 3. It is SHEET-22's cost.
An import that pauses because it has 6,000 unanswered rows does not search, so as in 0.3 it does not count later rows of its own that another upload has had held.

**Cost.** Each search looks up the waiting rows once, a slice every 25 ms. There is none while no request awaits approval.
On a busy machine, a held row below 190,000 others took 39 s to be counted.

**Tests.** `Importing.ThatRowAwaitsApprovalThereBelowOneThatIsStuckToo` and the first three of `BehindAStuckFile` failed before.
Its `ARowInConflictWithOneOfItsRowsHasItsAnswerAtOnce` shows the wait that is left, and `Importing.AnExtractOfAStuckFileDoesNotEnterItsLastRowEarly` shows that form of SHEET-27. Both are expected to fail.
