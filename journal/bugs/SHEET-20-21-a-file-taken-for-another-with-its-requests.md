# SHEET-20 and 21: a file was taken for a stored import whose rows were paired or numbered otherwise

**Found by** the trial of files.

**How it showed.** If a draw and a payment had gone to release 0.3 as two rows, the corrected `draw-and-pay` row was tried again as those two, and drew on a stopped line (SHEET-20).
After a title was added to a file, its refused row 4 was reported as row 3, which had committed (SHEET-21).

**Cause.** An import is named by the hash of its requests, without their rows' numbers. The numbers also say which two requests are one draw-and-pay.

**Fix.** If an import has the file's id, the wallet compares the numbers of their rows. If they differ, the file takes an id that includes its numbers, and is an import of its own.
Like any file with known rows, it enters nothing twice. This replaces the mark of REC-25, so every import of an earlier release has its id again.

**What lost.** Neither was built. Hashing the numbers of every file would rename all stored imports, so that no file from before the upgrade was a repeat.
Renumbering the stored rows would falsify the first uploader's result, and change the pairs of an import that is still being entered.

**Tests.** `Importing.ARowThatHasMovedIsListedUnderItsNumberInEachFile` is new, and the trial's scripts for both bugs failed before.
The test of REC-25 now runs SHEET-20's case, since two rows are stored under the id that 0.3 gave them.

**Cost.** A file whose rows have moved is listed as another upload, and its `repeat` is false. Its preview still counts the rows as entered before.
A repeat reads the stored rows once more, a slice at a time.
