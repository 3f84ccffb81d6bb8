# SHEET-22: a long file lost its order when it was uploaded again while under way

**Found by** the tester of the fixes of spreadsheets and imports.

**How it showed.** A file of 9,001 alternating draws and repayments was uploaded again two seconds later, with a title or with one more row. About 2,000 covered rows were refused.
Release 0.3 has the second form. The first came with the fix that made a file whose rows have moved a new import.

**Cause.** An import keeps only 6,000 unanswered rows, and enters the rest later. So the two imports took turns to enter the same rows, each as a file of its own, and the wallet keeps no order between files.

**Fix.** An import whose rows are under way in another file enters its own as a part of that file. That is worked out from the requests, so it needs nothing saved and holds across a restart.
It also cures a smaller form: a row that was added to a file did not wait for an earlier one that the first upload had left awaiting approval.

**Not chosen.** The second import could wait until the first has ended. One row that awaits approval would then hold up all of a later file that repeats it.

**What the first fix left.** A second file that begins with many new rows has a file of its own by the time that it meets the shared ones. It now waits at those for as long as they are unanswered and the other import has rows left to enter.

**Cost.** One more look-up for some rows, and that wait, which lasts until a long file's rows are approved if they need that.

**Tests.** `ALongFile.KeepsItsOrderWhenALongerOneFollowsIt` and `Importing.ANewRowWaitsForOneThatAnEarlierFileLeftAwaitingApproval` failed before.
The form with new rows on top fails without the wait, but only once its file had grown from 9,000 rows to 14,000. The tester's two cases passed three times each.
