# ROW-7: a remark that nobody had answered passed for a known one

**Found by** the tester of the fixes of spreadsheets and recoveries.

**How it showed.**
1. Upload a file with Status and Remarks, and answer `skip` for the status Paid.
2. Upload one with the new remark "Jute" on an open row, and "already paid" on a Paid row. Answer `enter` for Jute, which is the only question.
3. Upload "already paid" on an open row. Its 26,000 was drawn with no question.

The same followed from a store of 0.7, which saved `enter` for every new remark of a file that asked about anything else.

**Cause.** `look_at_remark` remembered every new remark as `enter`, but a skipped row's doubts are never asked.

**Fix.** A remark is remembered only from a row that is not skipped (`Doubts::remember_if_entered`). Answers are saved under a new topic, and of 0.7's only `skip` is read.

**Cost.** After the upgrade each remark is asked about once more, unless its column is ignored.

**What is left.** A layout's first file shows only eight of a column's remarks. The clerk vouches for the column then, and the remarks of all rows that she enters count as known.

**Tests.** `UnaskedRemarks.*`. `Profiles.LinesOfOneInvoiceCountOnceOnly…` relied on a remark that only a skipped line had had. It now answers that question, and expects the same bad row.
