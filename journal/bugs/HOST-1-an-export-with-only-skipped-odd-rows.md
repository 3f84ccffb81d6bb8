# HOST-1: the preview of next month's export aborted the wallet

**Found by** the tester of files, with `files/next_months_export_aborts_the_wallet` and `files/one_firms_export_aborts_the_host`.

**How it showed.** A clerk had said that void rows are skipped. In a later file the only row that stood out was a void one. The process ended on a broken invariant, and at a host that stopped every firm.

**Cause.** Where some rows stand out, the usual rows get a doubt too, which is asked only beside other questions. The odd rows were already skipped, so nothing was asked. `Doubts::apply` then insisted that every doubt of a row had an answer.

**Fix.** A doubt that was not asked changes nothing in its rows. The assertion was about the file, and not about the program, so it is gone.

**Cost.** None.

**Test.** `OddRows.NothingIsAskedWhereOnlySkippedRowsStandOut` aborted before the fix.
