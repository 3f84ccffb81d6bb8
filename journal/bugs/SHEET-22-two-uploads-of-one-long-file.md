# SHEET-22: a long file lost its order when it was uploaded again while under way

**Found by** the trial of the fixes of spreadsheets and imports.

**How it showed.** A file of 9,001 alternating draws and repayments was uploaded again two seconds later, with a title or with one more row. About 2,000 covered rows were refused.
Release 0.3 has the second form. The first came with the fix that made a file whose rows have moved a new import.

**Cause.** An import keeps only 6,000 unanswered rows, and enters the rest later. So the two imports took turns to enter the same rows, each as a file of its own, and the wallet keeps no order between files.

**Fix.** An import stops at the first row that another import has under way, for as long as that one has rows left to enter. That is worked out from the requests, so it needs nothing more saved.
At first an import also entered its rows as a part of the other's file. That caused [SHEET-26](SHEET-26-rows-entered-as-part-of-another-file.md), and was undone.

**Not chosen.** The second import could wait until the first has ended. One row that awaits approval would then hold up all of a later file that repeats it.

**What is left.** A row that only the second file has does not wait for the first one's last rows, which is [SHEET-27](SHEET-27-no-order-behind-another-uploads-row.md).

**Cost.** One more look-up for some rows, and that wait, which lasts until a long file's rows are approved if they need that. The waiting rows count as pending meanwhile.

**Tests.** `ALongFile.KeepsItsOrderWhenALongerOneFollowsIt` failed before.
