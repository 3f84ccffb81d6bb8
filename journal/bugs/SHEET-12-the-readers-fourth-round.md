# SHEET-12 to 18: more wordings that were read wrongly, or refused needlessly

**Found by** the trial of [the fixes before](REC-20-the-readers-third-round.md), which wrote some 200 titles and compared three builds. All but SHEET-17 and 18 came from those fixes.

| Id | How it showed | Fix |
| --- | --- | --- |
| SHEET-12 | 1250 drew 1,250.00 under `Amounts in USD, 000s omitted` | Only a word that has another sense must stand alone after the dollars |
| SHEET-13 | `Birch, Inc` unquoted drew the `Unit Price` | A heading that ends in its money word is always of money |
| SHEET-14 | Sound rows were refused under `Price Level` or `Total Weight` | Otherwise the words after it must be those of money, such as `Due` |
| SHEET-15 | `no thousands separator` or `differ by a few cents` refused a file | Remarks on how dollars are written are dropped first, and more names of the dollar may follow "currency" |
| SHEET-16 | `INV-205 設計` was refused as a total | More other senses are excused |
| SHEET-17 | `Amounts are displayed in local currency`, `Amounts in $NZ`, `US$m` and `Scale: Thousands` were drawn as dollars, as on 0.3 | Those wordings are refused |
| SHEET-18 | A file that was read rightly was drawn again under the wrong encoding | [SHEET-9](SHEET-9-a-wrong-encoding-made-digits.md)'s comparison goes both ways, in 14 encodings |
| A lead | Totals such as `Total 10001` were drawn if their rows were apart | Rows that mention a total and add up to all the others are totals |

**What this left of SHEET-17.** A title is free text in any language, and four rounds of rules have each left wordings out. A title that gives a unit in words that the reader does not know is taken for a remark.
The only whole cure is to refuse, or ask about, every file with a title, but ordinary exports must go in with no question. The preview shows the totals and the number of rows that were taken for titles.

**Cost.** Of the trial's 80 harmless titles a few are still refused, such as `Amounts in USD; quantities in thousands`. The message names the cell, and the clerk must reword or remove it.

**Tests.** `src/sheets/wording_test.cpp` has a test for each kind, and they failed before. So did `Lookalike.AReferenceThatIsLaterReadInTheWrongEncodingIsNotDrawnAgain`.

**SHEET-17 is fixed** by [profiles](../files-by-profile.md): a title with words that the reader does not know is a question. `Wording.AUnitInWordsThatTheReaderDoesNotKnowIsAskedAbout` was expected to fail until then.
