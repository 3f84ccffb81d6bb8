# CELL-18: one odd cell overturned a saved order of dates

**Fixed.**

**How it showed.** A clerk had said that a layout's dates have the month first. A later file had `01/02/2028` and the slip `25/02/2028`, and every date was read with the day first. Nothing was asked. A test even expected this.

**Cause.** The column's own cells settled the order before the saved answer was looked at. A contradiction only deleted the answer, and a question came only if some date was still ambiguous afterwards.

**Fix.** A contradiction is a question of its own, which names the cell and its row. The old order stays among the choices. If the clerk keeps it, the odd cells become bad rows.

- Every record is searched, with titles, remarks, the sheet's name and rows that take no date. Release 0.6 looked only at whole cells of rows that had details.
- The answer to a contradiction holds for that file alone. Release 0.6 saved "month first, against the other columns", so one slip in a remark let every later day-first file through.
- An order that was saved for dates written otherwise counts too, since `1/3/28` beside `25/3/28` is the same slip.

**The same kind in rates.** After "fraction", one cell of `6.5` made `0.95` read as 0.95% unasked, and an answer that was given beside such a cell held for later files. Both now ask.
We read the other kinds of saved answer. Each has its evidence in its topic, and none gives way to a file.

**Cost.** A layout that really has two orders, such as a day-first title over month-first dates, asks whenever a file shows both.

**Tests.** `test_one_odd_date_does_not_overturn_the_saved_order` in `tests/browser/saved_answers_test.py` fails with 0.6. The other forms are in `DueDates.OneOddCell…`, `DueDates.ADateAnywhere…` and `Rates.OneOddCell…`.
