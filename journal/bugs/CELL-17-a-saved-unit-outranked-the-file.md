# CELL-17: a saved unit outranked the file

**Fixed.** It was found in a browser, for the third release running.

**How it showed.** A file whose currency column said `kUSD` was answered as thousands. The next file of that layout said `USD`, and 625.00 was drawn as 625,000.00 with no question. "Scaling factor: 3" and then "Scaling factor: 0" did the same.
A unit that stood only in a column could not be chosen at all. When a unit got a file refused, the page neither named it nor led back to the question.

**Cause.** Release 0.5 saved a unit under the title that the clerk was shown. Release 0.6 saved it under all titles and the heading of the amounts ([CELL-1](CELL-1-saved-answers-outranked-the-file.md)). Both guessed which part of the file had told the clerk, and each guess left a part out.

**The options.**

| Option | Outcome |
| --- | --- |
| Add columns and figures to the evidence | Not built. It is the third guess, and a unit may be known from a covering letter, which is in no file |
| Ask for the unit of every file | Not built. Nearly all layouts are in dollars for ever, and their clerks would learn to confirm unread |
| Never reuse another unit than dollars | Chosen. `sheets/units` has it, and `Notes::tie_unit_to_wording` and `Doubts::narrow` are gone |

**The rule.** A layout is marked if any saved answer of its profile names another unit, so profiles of 0.5 and 0.6 need no migration. Each upload of a marked layout gets its unit in one of three ways.

- It states `unit`.
- It gives an expected total in dollars. The file is read in each unit until one gives that total, so a file in cents is read four times.
- The clerk answers. That question's code includes a hash of the file, so an old command line does not answer for a new file. The same call may be sent again after a lost answer.

The mark outlasts everything that drops answers: `--ask-again`, another operation, another column of amounts, a profile that is too large, and the limit of 50 profiles. It also holds for headings that have gained or lost a column. A file with no money, such as a list of stops, is not asked.

**Other forms, found while fixing it.**

- The reverse: "Scaling factor: 0" was answered as dollars, and "Scaling factor: 3" then passed as dollars. A title that may name a unit now has its figures in its topic. Beside other unknown words only a 3 or a 6 counts, so "Batch 18" does not ask after "Batch 17".
- A column that a clerk had ignored, or a column of remarks, could say `USD thousands` unasked. So could a heading over an empty column.
- A file with rows in `kUSD` and rows in `USD` would have been read in one unit. It is refused.

**A wrong first version.** Any expected total settled the unit. But a report in thousands has its total in thousands, and the page tells the clerk to copy it from there. So 12,500.00 would have been drawn as 12.50. A total that equals the bare numbers now confirms dollars only if no words of the file name a multiple. Words can so add a question, and never remove one.

**What became weaker.** A title that said "dollars" and then vanishes no longer asks. The file is then read as a first file with no title is.

**Tests.** `tests/browser/saved_answers_test.py` has three cases that fail with 0.6. `Units.*` has the other forms, and replaces three tests of `Profiles` that expected a saved unit to be reused.
