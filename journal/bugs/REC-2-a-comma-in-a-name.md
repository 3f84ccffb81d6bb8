# REC-2: an unquoted comma in a name drew the column before the amount

**Found by** the trial of the clients' record, in trying to break the fix of CLIENT-12.

**How it showed.** `Birch, Inc` moved an invoice's total into the amount's place, in a file whose rows omit their last cell, or all have such a comma. A row that lacked a middle cell took its fee for its amount.

**Cause.** Only the count of a row's cells was looked at, and here it shows nothing.

**Fix.** `MisfitFinder` looks at the column before the amount, since that is where a wrong amount comes from or goes to. Words there are a shift if a number follows the amount, and either the row is wider than others that have numbers there,
or the heading is of money and no row has a number there. A number there is a shift in a short row, if the full rows have words.

**Wrong guess.** I meant to look for the space after the comma, but the CSV library drops it.

**Cost.** In a file whose rows omit cells, a full row with words among its column's numbers, such as an order called `Verbal`, is refused if a number follows its amount.

**Test.** `Amounts.ARowWhoseWordsAndNumbersHaveMovedDoesNotDrawItsNeighbour` failed before.

**What turned out wrong.** This rule both refused sound files and missed shifts. [SHEET-2](SHEET-2-shifts-by-kinds.md) replaces it.
