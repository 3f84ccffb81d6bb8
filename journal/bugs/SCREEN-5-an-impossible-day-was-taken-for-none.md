# SCREEN-5: a day that does not exist was taken for no day

**Found by** the tester of clients.

**How it showed.** The journal up to 31 November had January's payouts, and Lines showed today's figures beside that date.

**Cause.** Such a field's value is empty, and neither Statements nor the filters tested `validity.badInput`.

**Fix.** Both read dates through `valueOf`, as in [SCREEN-4](SCREEN-4-a-slip-in-a-date-swallowed-entries.md), and `periodOf` refuses the mark. So the screen and each download say "Give the whole day, and one that exists". A browser reports no input while a field goes from empty to unreadable, so the filters also look after each key in a date.

**Cost.** A filter shows that message while its day is half typed.

**Test.** `test_a_day_that_does_not_exist_is_no_missing_day_in_any_report` in `tests/browser/as_stated_test.py`.
