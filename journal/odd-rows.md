# Rows that differ from their neighbours

## The problem

With [profiles](files-by-profile.md), 12 of a review's 49 doubtful files still moved money unasked, and so did a credit note `CN-17` among `INV-` rows.
The reader asked about words in a column, and passed every reference, figure and remark. Yet in nine of the twelve a person who knew no word of the language could point at the odd row:
`840, 840, 978`, or `Refund` under two empty cells. All the files in this entry are model-labelled.

## The decision

Each cell that is not read gives its row *traits*, and so do the reference and the amount's colours. The rows of one operation are compared by them (`sheets/traits`).
A trait that sets rows apart is a doubt like a type's value, so it is asked about once, and the profile keeps the answer. No word was added.

| Trait | Asks if |
| --- | --- |
| A reference's letters, or the range of a plain number | Two rows in three agree and others do not. Where the wallet supplies the operation, any mix asks. Once a mix was confirmed, so does each new series |
| A remark without its numbers, a figure's letters and sign, a code of up to three characters, the amount's colour | Two rows in three agree or are empty and others do not, or the column has just two or three values that all repeat |
| A remark that has another reference of the row's series, or a currency's code | Always |

A saved answer holds in any later file, even where nothing stands out, so a month of only credit notes enters nothing.

## Wrong guesses

- **Any mix of series should ask.** Ten tests of the wallet then failed, all on plain tables whose rows each say `draw`. We took that as a sample of what people write. Such a table now asks only about exceptions, and not about references in small letters.
- **Only the odd rows need a question.** In `CN, CN, INV` the odd one is the invoice. The usual trait is shown too, with `enter` proposed.
- **Two rows in three is a fair test in any file.** In a short one, ages of `7, 7, 3` pass it by chance, and the property test found that an export's second month asked. A confirmation now also saves which columns varied, and which traits were common.
- **A range can be named by its lowest number.** Two numbers show no wide gap, so a short later file had one range, and a saved `skip` took the wrong rows. Each number is now named by its own length and first digits.
- **Compare only rows that no other question tells apart.** Not built. It would save a question beside a type column, but a credit note that is `Overdue` among `Open` invoices would hide behind that answer.

## The trade-off

`urgent` beside one row of three has the same structure as `Refund` there. A rule without words asks about both or neither. We ask, since one costs a question and the other money, and `ignore-column` ends it for the layout.
That made three more of the 85 ordinary files ask. The other design is this one without the call of `note_remark`.

## Ordinary files

We wrote three more sets, each of 72 ordinary files and 43 doubtful ones, with 3 to 40 rows. The rules were tuned on the first and corrected after the second.
The third has new titles, and the first's columns with other values, and nothing was changed for it. We wrote the doubtful rows knowing the rules, so they show that those work, and not that nothing escapes them.

| | Release 0.4 | Profiles | With traits | Now |
| --- | --- | --- | --- | --- |
| The review's doubtful files that pass, of 49 | 36 | 12 | 3 | 1 |
| Our doubtful files that pass, of 129 | 113 | 63 | 0 | 0 |
| The review's ordinary files that ask, of 85 | 3 | 32 | 35 | 32 |
| Our ordinary files that ask, of 72 in each set | 0, 0, 0 | 30, 40, 35 | 33, 43, 38 | 16, 25, 18 |

- **Statuses repeat, and are seldom all phrases.** So a column under an unknown heading is free text if it has three phrases or six words that all differ, or six phrases. In the first set, that took the columns that ask from 17 of 48 to 5.
- **A title cannot decide the kind of rows that each name their operation.** There one unknown word may stand beside a plain one. That took the titles that ask from 58 of 72 to 44.
  [A wider rule](odd-rows-titles.patch) passed any English title with no sign of a unit, and asked about five fewer files of the first two sets. But it entered `Drawdowns quoted as pence` in dollars, so it lost.
- **`Alder report` is a name, and `Refunds Report` a kind,** by its plural.

Most needless questions that remain are about titles, where `Weekly funding request` and `Weekly refund request` differ only in sense. Each is asked once, with its answer proposed.

Of the 331 ways of saving the six samples, none is misread and 233 give the expected result. Of the rest, 88 had their content changed on purpose. The other ten have `Invoice.` or `USD.`, a code fence, a total that does not add up, or `1041.0` for a reference already drawn.

150,000 rows of 7 columns take 2.05 CPU seconds, against 1.31 without traits and 3.42 in release 0.4, in one run each on a busy machine.

## The word lists stay

We hoped that profiles and traits had made some lists idle, and switched off 20 patterns one at a time. Only the one for `1-Open` changed nothing, and it is deleted. Each other failed from 1 to 20 tests of the corpus.
Without the words for cancelling, four more of 92 doubtful files passed. Without the headings of names, 13 more of 157 ordinary ones asked.

| Lines, without build files | Release 0.4 | Profiles | Now |
| --- | --- | --- | --- |
| `src/sheets` | 7,367 | 7,065 | 7,361 |
| `contracts/pool/files` | | 1,089 | 1,090 |
| The tests of both | 2,102 | 2,705 | 2,878 |

So the reader is 1,084 lines larger than it was. About 60 of the lines saved at the end came only from joining small files.

## What no reader could tell

- A status in a remark, where most rows have different remarks: `Tuch, Reis, bereits bezahlt`. Nothing but the words' sense sets it apart.
- A whole file of the wrong kind, with one series, under a title that looks like a name, such as `Quotation List`. That is the one of the 49 that still passes. No row differs.
- A credit note that has a number of the invoices' own series, a positive amount and no other mark.

A reader could tell these, and ours passes them so as not to ask about ordinary files: an even mix of series in rows that name their operation, a remark where over a third of the rows have one, a row that only lacks a cell, and a short file whose statuses are all different phrases under an unknown heading.
Expected figures catch all of them, if they come from the source's list of invoices.
