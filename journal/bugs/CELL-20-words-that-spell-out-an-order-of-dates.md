# CELL-20: a saved order of dates outranked a title that spelt out another

**Fixed.** It is another form of [CELL-18](CELL-18-one-odd-cell-overturned-a-saved-order.md), found by [the testers of 0.7](../testers-of-0.7.md).

**How it showed.** A layout's dates had been answered as month-first. A later file had the title "Dates are DD/MM/YYYY" and the due date `03/04/2028`. The wallet asked only what that title meant for the unit of the amounts, and the loan was then due on 4 March in place of 3 April.

**Cause.** Only a date could contradict a saved order, and the title has none.

**Fix.** Words that spell out an order now count against every other order, wherever they stand. They may be in English, German, French, Italian or Spanish letters, such as `TT.MM.JJ` or `JJ/MM/AAAA`.
The same words also keep one odd cell from settling another order in a layout's first file. They only ever add a question, and never answer one.

**What it does not see.** Free prose, such as "European dates", is not understood. A new title is still shown to the clerk, in the question about the unit.

**Tests.** `DueDates.WordsThatSpellOutAnotherOrderContradictASavedOne` and `DueDates.OneOddCellNeverOverturnsAnOrderThatTheFileSpellsOut` both failed before the fix.
