# SHEET-6 to 8: totals by customer were drawn, and long exports had totals by chance

**Found by** the trial of the fixes of REC-1 to 4.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| SHEET-6 | `C-1001 Total` was drawn, and so was `Batch 4711` after a batch of two rows | The word counted only in first place. The short batch's label passed for an invoice's | The word counts anywhere. A row that sums its batch vouches for no form, and a longer batch's total exposes the short one's |
| SHEET-7 | One in a hundred random references with round amounts was a total | A code that happened to have no digit stood out | A code as long as the row before it does not stand out among codes of several forms |
| SHEET-8 | One large row under 20,000 small ones was a total | With half a cent for each row, some run always fitted | An unlabelled total must be the exact sum of its whole batch |

SHEET-8 came from [REC-4](REC-4-totals-with-numbers.md)'s fix.

**Tests.** `Totals.TheirWordMayStandAnywhereAndBatchesVouchForEachOther` and `Totals.LongExportsHaveNoneByChance` failed before.
