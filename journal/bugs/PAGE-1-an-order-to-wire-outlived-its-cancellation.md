# PAGE-1: an order to wire outlived its cancellation

**Found by** the tester of the page, in Chromium.

**How it showed.** Three minutes after a cancellation, "Decided by you" still said "you wire 7000.00". Once the invoice was paid and accepted again, the card had two orders for it.
The entry list, the approver's card and an open History kept "Accepted" too. History showed a cancelled acceptance, a reversed payback and an undone write-off as plain "Committed".

**Cause.** Each list stopped following a request once it had committed or been accepted. A list that could not be read again also kept what it had.

**Fix.** Every list reads again what `mayBeUndone` names, for as long as it shows it. An order to wire lapses eight seconds after its reading, so a lost connection or a hidden tab cannot keep one up.
The history's `for_you` has `undone` for a corrected request.

**Cost.** A card with committed rows makes one more search every two seconds. An open History reads back to its oldest payment whenever it has a new entry.

**Tests.** `tests/browser/undone_page_test.py`.
