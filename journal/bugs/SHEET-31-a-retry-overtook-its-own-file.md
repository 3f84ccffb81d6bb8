# SHEET-31: a retry overtook rows that its file had yet to enter

**Found by** the trial of the fix of [SHEET-29](SHEET-29-a-file-behind-a-long-one.md).

**How it showed.** A file waited behind a long one. It had a new draw, and below that a draw that had been refused earlier, with room for one of them.
`pledger import --try-again` got the second committed, and the first refused.

**Cause.** A retry is a file of its own. It chose every row whose request had failed, even one that the import had not reached.

**Fix.** A retry chooses only among the rows that the file has reached. The file counts the others as pending.

**Cost.** Those others need another retry once the file has reached them.

**What is left.** A retry does not wait for a row above it that is entered and still open, such as one that awaits approval. That is [SHEET-27](SHEET-27-no-order-behind-another-uploads-row.md).

**Test.** `BehindAStuckFile.ARowIsNotTriedAgainBeforeItsFileHasReachedIt` failed without the fix.
