# ANSWER-5: a file's rows were half known to the desk

**Found by** the testers of a wallet's requests, of loans, of the record and of clients. The review of causes found the two forms that follow a recovery, which are part of EPOCH-8.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A clerk's `INV 139999` was drawn beside a long file's `INV-139999` | The upload was answered before its last rows reached the desk, and a call was compared only with the desk | Rows that wait to be entered are indexed by spelling, and a call is compared with them too |
| One row of a retry stopped every later file for good | Its value date had grown too old, or a recovery had lost its payment. That failed its whole slice, which was tried for ever | Each row is checked as it enters. One that cannot enter ends as `refused` with `not_entered`, and that is saved |
| A hosted file was never entered | A whole slice did not fit into a small `member_pending` | The slice is cut to what fits |
| A retry read as finished and refused, and then drew | A row that was not entered yet was looked up by its reference | It is pending until it is entered |
| A refused acceptance became a `conflict` | The look-up took the return that came later | It takes the row's own operation |
| `import` exited 0 for a cancelled payment or a reversed payback | The counts stopped following a row once it had committed or been accepted | Payments and write-offs stay followed, and a correction makes its row stale. The count `undone` is new |
| A file counted rows that a recovery had lost | The saved bits of committed rows outlived the epoch | They are kept by epoch, and the old ones are dropped |

**Not chosen.** Turning the file's row away as the lookalike would need no index. But the row came first, and nobody is there to say that it is different.

**Cost.** A file that is being entered keeps an entry in memory for each row, and one that has been looked at for each payment. The first look at an old file after the upgrade reads all its rows again.

**A call during the upload** was compared with none of the file's rows, and the file had already been compared with the desk. An upload now announces its rows just before that comparison, so each request is seen from one side or the other.
The cost is a copy of the rows until the upload is answered, and a clerk may be asked about a row of a file that is then refused.
`UnenteredRows.OfARequestAndAnUpload…` enters the request at every step of an upload, and failed without this. It replaces a test on real processes that hunted for the moment, and that passed with the fix too.

**Tests.** All of `RowEndings.*`, which failed on release 0.5. The model now also requires that a file's counts equal its result. It has no corrections, so that check found nothing in 600 histories on release 0.5. No test in the project covers the counts across a recovery.

**The tester of the fix** killed release 0.5 before it had entered all of a file's 60,020 rows, and upgraded. Lookalikes of the last rows were turned down as a single request, a pair, one of many and a file, and every row committed once.

**The tester of the fix.** The fix was read, and the race was not staged again. The staged test was removed, and `UnenteredRows.OfARequestAndAnUpload…` took its place. No promise became weaker.
