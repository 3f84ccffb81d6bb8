# REC-11 to 15: the rules of SHEET-1 to 8 refused sound files, and let a total and a unit through

**Found by** the trial of those fixes.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| REC-11 | `Amounts in U.S. dollars unless otherwise stated` refused a file | The phrase was cut at the stop in `U.S.`, and any later word could qualify the dollars | Dollars count if they are in the phrase or just after it |
| REC-15 | 1250 drew 1,250.00 under `Amounts in USD, thousands` | The phrase ended at the comma | The word after the dollars counts, whatever stands between |
| REC-12 | Whole rows were called shifted for customers' numbers, or under `Price Terms` | The headings were taken to mean text and money | A customer may be a number, and a heading is of money only by its last word |
| REC-13 | `Overall` was drawn under `INV-103`, which is as long | Two forms of reference passed for random codes | That takes three forms, or that no two rows are alike |
| REC-14 | `INV-103 lump sum` was refused | Every word for a total counted beside a number | Only the plain ones do |

**Tests.** `Currencies.OnlyWhatStandsNextToTheDollarsQualifiesThem`, `Amounts.HeadingsAloneDoNotMakeWholeRowsShifted` and `Totals.TheLengthOfALabelAndAWordAfterAnInvoicesNumberDecideNothing` failed before.
