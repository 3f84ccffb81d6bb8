# REC-20 to 24: the fixes of REC-11 to 15 let other currencies, multiples, totals and shifted amounts through

**Found by** the trial of the record of requests, which tried to break [those fixes](REC-11-second-round-of-the-readers-rules.md). Each had loosened a rule to end a needless refusal, and had loosened it too far.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| REC-20 | 1250 drew 1,250.00 under `Amounts in local currency (USD rate 1.08)` and `Amounts in Canadian currency ($)` | Any dollars after "currency" were taken to name it | They must be all that is said of it, and a bare `$` counts only for a currency such as "reporting" |
| REC-21 | The same under `Amounts in USD rounded to thousands` | Only the word next to the dollars was looked at | In a note about amounts, a plain multiple counts wherever it stands |
| REC-22 | `Amounts in USD, cents included` and `Amounts in USD - Mill Road branch` refused a file | Punctuation was dropped before that word was judged | Past punctuation, a word with another sense must stand alone. Remarks on cents are dropped first |
| REC-23 | `Sum C-1001` and `C-1001 Ergebnis`, which were totals by customer, were drawn. So was `Overall` under three forms of reference | Five words for a total counted, and the others did not. One reference of the label's length made it a random code | Every word counts, apart from listed other senses. Most references must have that length |
| REC-24 | `Birch, Inc` unquoted moved `Total incl. VAT` into the amount | A heading was of money only by its last word | Any word counts, unless the heading is of terms or the like |
| REC-24 | A row that lacked its customer drew its fee, where the other rows omitted their empty fee. This one is older | The two readings of the row fitted equally badly, and a tie kept the row | A number among names loses a tie |

**The lesson.** Three rounds listed what to refuse, and so each gap drew wrong money. These rules list what to excuse, so that a gap costs a refusal that names the cell. [The next trial](SHEET-12-the-readers-fourth-round.md) still found gaps of both kinds.

**Cost.** A title such as `Millions Trading, amounts in USD` is refused, and must be reworded or left out.

**Tests.** The tests of `src/sheets/wording_test.cpp` failed before.
