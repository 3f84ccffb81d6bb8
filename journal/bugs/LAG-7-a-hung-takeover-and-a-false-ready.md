# LAG-7: a hung read at a takeover stopped a group, and a wallet far behind said `ready`

**Fixed. Found by** the tester of wallets, on release 0.5.

| How it showed | Cause | Fix | Cost |
| --- | --- | --- | --- |
| A group's new leader hung on reading a file, and a draw had no answer in 40 s | The watch on the wallet began only once it had opened | It begins with the opening, which gets 14 s. That doubles for each opening in a row that did not end | A store that needs longer to open goes round the members first |
| A wallet said `ready` while it was 27 s behind | It timed one position, and began afresh once it reached that | It keeps each probe's position and time | None |

**Tests.** `GroupTest.ALeaderWhoseWalletNeverOpensMakesWay`, and `bug_LAG_7_*`, which was expected to fail.

**The tester of the fix** only read it, and found nothing. The staged test's limit is unchanged.
