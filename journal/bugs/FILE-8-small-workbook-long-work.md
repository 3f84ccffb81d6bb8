# FILE-8: a small workbook stalled a wallet

**Found by** the trial of limits and load.

**How it showed.** A workbook of 63 KB repeated one long text as the amount of 200,000 rows. Lines, statements and uploads went unanswered for a minute after its caller had left, or the wallet grew by 700 MB.

**Cause.** Each row copied the text and folded it several times, at eleven times its size. The reading asked after its caller only before it began.

**Fix.** A cell that is read refuses its row if it has over 256 bytes, before it is copied or folded. A long text in any column counts against a workbook's limit at its folded size. The reading stops at the next row once its caller has left.

**Left.** Reading still shares two threads with lines and statements, so two callers who wait for very large files delay those.

**Cost.** A workbook's long texts are folded once more.

**Tests.** `Cells.ALongOneIsRefusedBeforeItIsRead` failed on 0.3. `Cells.ReadingStopsWhenTheCallerLeaves` covers the new option.
