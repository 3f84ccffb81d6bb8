# ROW-1: "Retry corrected rows" entered the uncorrected amount

**Found by** the testers of the page (item 1) and of files.

**How it showed.** A row of 50,000 was refused, corrected to 5,000, retried and refused again. The button then stood on the old upload, and drew 50,000. No dialog showed an amount.
And a result whose `invoices` had been corrected repaid the old `loans` beside them.

**Cause.** Any row in conflict with a failed try counted as corrected, whichever came first. `check_names_one_loan` compared only `invoice`, and only with the first loan.

**Fix.** `import_corrections.h` says which row has the last word on a reference. An upload that states other content for a request saves that content with the request's round. A retry of any kind takes a row only if it is that correction, or if there is none for the present round and the row is the try itself.
So "Retry refused rows" on the old file does not enter 50,000 either while 5,000 waits. To upload an older file again gives it the last word back.
The page asks the wallet which rows a retry would take (`setbacks?rows=`), and lists them in the dialog. The preview has the totals of corrected rows.
Invoices and loans in one row must agree one by one. A row that corrects a failed try also gets the checks of a new one, which is the files' part of TURN-4.

**Not chosen.** Comparing the upload's time with the try's needs no table. But it cannot tell two corrections apart when neither has been tried, and a file that is sent again keeps its first time.

**Cost.** An upload looks each row up once more. There is a new table in the wallet's store, with one row for each reference that an upload contradicted. A correction that release 0.7 saved and nobody retried must be uploaded again.

**Tests.** `CorrectedRows.*`, and `test_a_retry_shows_its_amounts_and_never_takes_the_uncorrected_row` in `tests/browser/as_stated_test.py`.

**The judge's model** demanded that a file's retry enter every failed row, and so failed seed 196 of `--repayments`, in which a clerk had corrected the row by hand. It now keeps what was last stated under each reference. A retry must enter a row that is the last word, and must not enter any other.
