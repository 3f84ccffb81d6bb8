# REC-4: a total whose label had a number was drawn

**Found by** the trial of the clients' record, in trying to break the fix of CLIENT-11.

**How it showed.** `Total account 40001` was drawn when it was rounded to dollars, `Total C-1001` when it summed one customer's rows, and `Batch 4711` with the exact sum.

**Cause.** A number that is no date made a label pass for an invoice's, unless the row also mentioned a total and had the exact sum.

**Fix.** A labelled total may be rounded to dollars. `Total` before a name is a total, if other rows lack the word. A row that is written like no other is a total if it sums three or more rows that are written alike.

**What failed.** My first rule took any row that stood out and summed three. It refused a sound file in a browser test, by way of the net of draws and repayments, and would have refused random references with round amounts.

**Cost.** An invoice that meets the last rule by chance needs the clerk's word. So in `Totals.OneIsNotDrawnWhereverItStandsAndWhateverItSums`, the invoices `PO4` and `1003 A` now sum two rows where they summed three.
`Total 4417` with an amount that sums no adjacent rows is still taken for an invoice.

**Test.** `Totals.ANumberInItsLabelDoesNotMakeOneAnInvoice` failed before.
