# LAG-29: progress stands still on a slow link

**Open.** It costs no time and gives no wrong answer. A clerk only sees a count that does not move.

`catching_up_page_test` failed once in CI, because a restore ended after about two minutes without ever giving its time left. The test's wallet fetches four seals of 5,000 records at 2 Mbit/s.
In 34 further runs, which all passed, the first estimate came between 21 and 145 s into the test. In the slowest, the count had gone straight to all 20,007 records. Other first estimates were 14 and 43 hours, for a download of two minutes.

We infer the cause from the code. The wallet fetches up to four ranges at once, which share the link, and counts only whole seals in their order. If the first range ends last, the count jumps from nothing to everything.

**Tried:** nothing yet. The forecast should count the bytes that have come, in any order.

**Test.** `catching_up_page_test` has a mark for this bug. It covers only a run that gave no estimate, and whose count never lay between a few records and all of them. Such a run must still finish its restore, but cannot check the page's banner. Any other run is checked as before.
A second reader refused a wider mark, and asked for this one. It would also hide a count that never moves at all, so it is weaker than the test was, and must go with the fix.
