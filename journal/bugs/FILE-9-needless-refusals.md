# FILE-9: sound files were refused

**Found by** the testers of files, of limits and load, and of the wallet's service.

**How it showed.** Files were refused for a column of days beside whole dollars, an address of two lines, a "Balance payment" equal to the row above, and the payment term `CAD`.
A reference with U+FFFE made its workbook result fail for good. The CSV result of 200,000 rows was over the limit of 16 MiB.

**Cause.** Each check looked at one cell, and not at its column or its row. XML cannot hold U+FFFE.

**Fix.** A tail of three digits is excused by whole numbers in its column. A cell of several lines must look like rows. "Balance" in a description needs two rows to sum. A code is no currency under a heading of terms, or in a column of other words.
U+FFFE and U+FFFF are escaped. A row of a result is never taken for a total, since the wallet checks that it has that request.

**Still open.** The longest results cannot be uploaded as CSV. The refusal is clear, and the same result as .xlsx is read. The limit is on the request's body, before its content is known, so a higher one for results
would be higher for every upload, and the documented refusal at 16 MiB would go. `test_the_result_of_the_longest_file_can_be_read` shows this, and is expected to fail.

**Tests.** `Currencies.ACodeCountsUnlessItsColumnIsOfOtherWords` and `RoundTrip.AWorkbookHoldsCharactersThatXmlCannot` failed on 0.3. The other three files are in the tests of FILE-3, FILE-4 and FILE-6.
