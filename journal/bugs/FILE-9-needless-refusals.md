# FILE-9: sound files were refused

**Found by** the trials of files, of limits and load, and of the wallet's service.

**How it showed.** Files were refused for a column of days beside whole dollars, an address of two lines, a "Balance payment" equal to the row above, and the payment term `CAD`.
A reference with U+FFFE made its workbook result fail for good. The CSV result of 200,000 rows was over the limit of 16 MiB.

**Cause.** Each check looked at one cell, and not at its column or its row. XML cannot hold U+FFFE.

**Fix.** A tail of three digits is excused by whole numbers in its column. A cell of several lines must look like rows. "Balance" in a description needs two rows to sum. A code is no currency under a heading of terms, or in a column of other words.
U+FFFE and U+FFFF are escaped. A row of a result is never taken for a total, since the wallet checks that it has that request.

**The longest results.** A text file that starts with a result's headings may have 96 MiB, which is 500 bytes for each of 200,000 rows. A body's limit applies before its content is known, so the command and the page say `size=long` for such a file.
We did not raise the limit for all uploads, since a file of over 16 MiB should still be refused before it is sent. `test_the_result_of_the_longest_file_can_be_read` failed before.
A preview of 90 MB through each member of a group took 10 to 13 s on a busy machine, against 9 s for 16 MB. The group changed its leader twice in one of two such runs, and we did not find out why.

**Tests.** `Currencies.ACodeCountsUnlessItsColumnIsOfOtherWords` and `RoundTrip.AWorkbookHoldsCharactersThatXmlCannot` failed on 0.3. The other three files are in the tests of FILE-3, FILE-4 and FILE-6.
