# POOL-15: the export of payments and the totals of lines had figures that never were

**Found by** the trial that did a quarter of a user's work.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A bank that had paid out 5,000 and borrowed 80,000 exported -75,000 | Its borrowing counted as a payback, while its lines show that apart as `set_off` | The export ends with a row for each line's set-off |
| A slow download added up to -500,000 | Each page was read when the client was ready for it, and the paybacks last | The export copies the undecided payments and the set-offs when it begins, and reads nothing from a later position |
| Paying one exporter back too much lowered the total of the others | Only a line between banks was kept from going below zero | Every line shows that part as `set_off` |

**What stays.** A borrower that was paid back too much can still send that much to the bank, even with no grant. That is how it gets the excess back, and the bank decides on the payment as on any other.
The line now names the sum as `set_off`, so `available` follows from figures that are shown. Both sides work out from the history whether a payment was within its line, so changing that rule would have made
wallets of two releases disagree about payments that exist.

**Cost.** A running export holds a copy of the undecided payments. `paid_out` is never below zero any more.

**Tests.** `LongWork.ASlowExportOfPaymentsShowsThemAsTheyStoodWhenItBegan`, and both tests of `tests/browser/paybacks_test.py`. All fail without the fixes.
