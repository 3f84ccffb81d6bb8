# ROW-2: an answer about some cells was applied to others

**Found by** the tester of files.

**How it showed.** One loan's new rate went to the whole line, euros were drawn as dollars, and cents as thousands, each with no question.

**Causes, and fixes.**

| Cause | Now |
| --- | --- |
| Invoices and Loans had no use in a repricing, an extension or a write-off | They name its loan, and several make a bad row |
| Whether to book a column was saved for the column | It is saved for the column and the operation. One question lists all the operations that have no answer |
| Leave to ignore a column held for every operation | Each operation that is not routine has its own (`scope_of_ignoring`) |
| After `ignore-column` only a code of three capitals asked | A column that is headed Currency, or has named dollars, keeps each answer to its value. Elsewhere a value that may name a unit does |
| Any text in a column of units was presumed, and the presumption was saved | The profile keeps the unit in which such words were last read. New words ask, and so does another `--unit` |
| `--unit` saved only a yes, so a bare total passed for dollars | The same saved unit guards the total. An old yes counts against dollars |
| `--unit thousands` outranked a cell or a title that says USD | That asks once |
| A renamed heading made a new layout, in dollars | Layouts that differ in one heading in five share the question of the unit |

The pattern for a title's telling words had two backspace characters where `\b` was meant, so "USD" never told two titles apart. That is mended too.

**Old answers.** The format is unchanged. An answer of 0.7 whose operation is unknown is under a topic that is no longer read for booking, or for operations that are not routine. A yes that 0.7 saved unasked for a unit in a cell covers nothing.

**What is left.** Draws and repayments share their leave to ignore a column, since neither takes any detail.

**Cost.** After the upgrade, a layout may ask once more: about columns of loans, a currency that is spelt out, a title with "USD", or words that came with `--unit`. A program that uploads unattended gets `needs_confirmation` then.

**Tests.** `ScopeOfAnswers.*`.
