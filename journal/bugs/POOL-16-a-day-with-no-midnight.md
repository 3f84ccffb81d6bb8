# POOL-16: the page's statements overlapped where daylight saving starts at midnight

**Found by** the trial that did a quarter of a user's work.

**How it showed.** In Cairo, a draw at 00:30 on 1 May was in both April's statement and May's.

**Cause.** The page took the last day's midnight and added a day. That day had no 00:00, so it began at 01:00, and the hour was carried to the next day.

**Fix.** `periodOf` adds the day to the date, and only then looks for its start. History's filter uses the same function.

**Cost.** None.

**Test.** `test_days_do_not_overlap_where_the_clocks_go_forward_at_midnight` in `tests/browser/true_screens_test.py` fails on 0.3.
