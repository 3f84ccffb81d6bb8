# HOST-6: a reset by the recovery sheet was answered before its mark

**Fixed. Found by** the tester of hosts. [HOST-3's fix](HOST-3-backups-that-were-not-there.md) ended the row's other two cases.

**How it showed.** In an outage a firm replaced a leaked password with its sheet, and got 200. An image of the host then let the old password in.

**Cause.** The route answered once the change was saved, where every other change of access waits for its mark.

**Fix.** It waits too, and answers 202 with `recorded: false` if no mark comes, which the page shows. A restored wallet that no clerk has changed sends no mark, and so also answers 202.
What an image does to such a change is [COPY-1's remainder](COPY-1-old-credentials-in-an-image.md#still-open).

**Cost.** The answer comes a proof and a seal later.

**Tests.** `bug_HOST_6_*`, and `test_a_reset_that_the_ledger_lacks_says_so_*` in `joining_page_test.py`. Both failed before the fix.

**The tester of the fix** only read it. The staged test lost its mark and keeps its check.
