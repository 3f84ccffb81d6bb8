# ROW-3: cells that decide money were dropped or guessed

**Found by** the testers of files and of the page (item 4).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A wire's further invoices, on rows of their own, passed for remarks | `is_a_note` did not look at the columns of details | A row with only a loan or a charge that the request above would take is bad, and cannot be left out |
| A second invoice's row was skipped as a line of the first | `doubt_repeats` took a detail for an unused cell | Rows that differ in a detail other than a date are no lines of one invoice. Dates are asked about, as before |
| One slip turned a column's dates | The file's other dates counted only against a saved order | They count against the column's own order too |
| A saved order was used without a word, also after two orders | A contradiction replaced the order, and left no trace | The profile keeps the earlier order, and then each unclear file asks. The preview names the order, and counts all overdue rows |

**Cost.** Headings that have had two orders ask at every file whose dates do not show one, until `--ask-again`. A profile of 0.7 that changed its order once has lost the first, so it asks only after another change.

**Tests.** `CellsThatDecideMoney.*`, and `test_a_preview_names_a_saved_order_of_dates_and_counts_every_overdue_row` in `tests/browser/as_stated_test.py`.
`DueDates.ASavedOrderEndsOnceAFileContradictsIt` expected the second order to be used unasked, which is this bug. It now expects the question, and the same date.
It also shows that the second order replaced the first: "26/08" then asks nothing, and "08/26" asks.
