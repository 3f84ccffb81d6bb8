# Files are read by profile

## The problem

The reader accepted whatever no word list objected to. Five rounds of new words left 82 of 435 test files with an unexpected outcome.
A customer's payment in an export was drawn as an invoice, and `Summat tuhansina` over a table was a remark. Yet none of six accounting systems' layouts
was read without options or edits. Each list failed on the unsafe side, and since a match refused the file, each also needed a list of exceptions.

## The decision

Whatever the reader cannot account for is a *doubt*, with a topic that is the same next month: a column and its value, a title's unknown words, or a reference's pattern.
The layout's profile maps topics to answers. All other doubts become one list of questions, and nothing is entered while one is open.

- **One round.** Doubts are found before any answer is applied, so no answer raises another question. `Doubts::settle` asserts that.
- **A confirmation has a code**, the hash of the questions shown. A plain `--yes` in a script would have accepted next month's `Payment` too.
- **Nothing is proposed where a slip moves money.** A column's only value is proposed as a request. With two values, or a new one in a known layout, the clerk must choose.
- **A unit belongs to the words that gave it.** If it belonged to the layout, a later file in dollars would draw a thousand times too much. If those words go, the reader asks.
- **Answers belong to an operation.** What is a request in a list of draws is none in a list of repayments. Grants and cuts are stated for each file, as before.
- **A contract gives a `Form`** with its columns and operations. The pool's is in `contracts/pool/files`, and the build refuses a link from `sheets` to any contract.

## What we weighed

| Option | Outcome |
| --- | --- |
| Ask about every title and every other column | Not built. It needs no vocabulary, but nearly every file would ask, and clerks would learn to confirm unread |
| A list of harmless words | Chosen, with about 100 words and 50 headings. A word that it lacks costs a question. Names are told by their form, as described below |
| No words of alarm at all | Not built. Remarks must pass unasked, and the corpus has `cancelled - see A-9` and `Balance b/f` among them. So three short patterns stay, which raise questions and need no exceptions |
| Infer from cents that amounts are not in thousands | Not built. Euros have cents too |
| Enter a left-out row of a result once its cells look sound | Not built. A row that was left out for a shifted cell looks sound there. The clerk clears its status |

## Wrong guesses

- **A word for a reference, with the sum of the rows above, is surely a total.** The first version skipped it unasked, and lost a request in a test of 14,001 rows. A row with an operation of its own is now never skipped without an answer.
- **Any word among coded references is worth a question.** Twelve tests of the wallet then failed, mostly on files with `first` or `last` among numbered rows. Reports give labels a capital, so a word in small letters beside an operation is a reference.
- **A label in a column of names is a name.** The property test put `Summat tuhansina` under `ContactName`, and failed at its sixth case. Labels pass only where a clerk has confirmed groups.
- **The heading's last word says what it holds.** `Status text` passed for a remark, and `Value in doc. currency` asked about every amount.
- **Doubts are few.** A file of two million different remarks took 1,057 MB, against 97 MB before. Reading now stops at 10,000 doubts.

## Results

Each of the six samples needs one confirmation of at most six questions, and its next file none. `Mutations` changes them at random, and passed 5,000 cases of each.
They were also saved again in 331 ways, and none was misread. 249 gave the expected result. The other 82 got a question or a refusal: 72 had their content changed on purpose, and 10 had such as `Invoice.` for a type.

The corpus of awkward files stays, in `contracts/pool/files`. Where it expected a refusal by words it now expects a question, and sound files with odd wording must be read rightly once confirmed.

| 200,000 rows, in CPU seconds of one run on a busy machine | Before | After |
| --- | --- | --- |
| 3 columns | 1.65 | 1.04 |
| 7 columns | 2.56 | 1.45 |

Without tests, `src/sheets` went from 7,374 lines to about 6,900. The pool's half took 1,100 with it, so the two together grew by 600, where we had hoped to save 1,400.
The word lists were about 1,200 lines. Guessing columns, questions, units, groups and repeated lines are new, and outweigh them.

## The files of an independent review

The samples and the rules had one author. So we wrote new files without looking for what the rules would pass: 85 ordinary ones, and 49 with a title or a column that changes the rows. They are model-labelled, and chosen to be hard.
The last column was tuned on these files, so new ones will do worse.

| | Release 0.4 | First version | Now |
| --- | --- | --- | --- |
| Ordinary files that stop, of 85 | 3 | 70 | 32 |
| Doubtful files that pass unasked, of 49 | 36 | 38 | 12 |

The first version was wrong in both directions for one reason. It took any word with a capital for a name if `Report` or `Ltd` stood in the title, and none otherwise. So `Hanseatic Timber AG` asked, and `Sales Report Tuhansina` was entered in dollars.

- **A name is two or more words with capitals, or ends in a legal form.** What gives a unit is a sentence or an abbreviation. Over only some of the rows, a name may be that of their kind, and still asks.
- **ICU knows each language's words for a thousand and a million.** A word that begins like one is never a name. Dollars are not proposed under it either, as they had been for `Summat tuhansina`, which a layout from 0.4 even took unasked.
  A second set of 63 files showed that this was not enough: `Svenska Kronor` and six others passed as names. ICU also has each currency's name at home, and with those all 26 doubtful titles ask, as do 9 of the 37 ordinary files. Loading both costs about 20 ms, once.
- **Values outweigh a heading.** `Details` with `Invoice` and `Payment` under it was free text, so the payment was drawn. A column in which one of the reader's own words stands alone now holds kinds. One that has mostly firms holds names.
- **A topic has nothing that changes by the month.** A Finnish month or a batch's number asked again each time. So did a column of names, in the first month that had under 13 of them.
- **A guess passes over a column that counts the rows,** and names the other columns of money. It had proposed `1`, `2` and `3` as references, which conflict a month later.

Looking at free text costs time. In one run each on a busy machine, 200,000 rows of 7 columns took 1.75 CPU seconds, against 1.51 before and 2.91 in release 0.4.

Of 13 new layouts, 12 import after one confirmation, and their next month after none. In two of those the clerk must notice that the question names a better column of amounts. The other has each customer's details in a row among the invoices, and is refused.

We looked for a rule with no list at all, and found none. `Cuentas por cobrar` and `Valores em milhares` have the same form, as have a column of three names and one of three statuses. Such a rule must ask about both or neither.
Nor did profiles make the checks of moved cells redundant. An unquoted comma is a slip in one row, which no answer about a layout can foresee.

## What remains

[Comparing rows](odd-rows.md) has since ended much of this. Free text cannot be confirmed. A status that hides in a remark, among a confirmed report's group names, or in bare numbers under an unknown heading, is not noticed.
Nor is a total whose reference is written like the invoices', a credit note that only its prefix shows, or a whole report of the wrong kind, such as `Refunds Report`. A clerk may also confirm wrongly, where a known wording used to refuse. Expected figures catch all of these but a wrong unit.
