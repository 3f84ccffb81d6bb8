# Rows that differ from their neighbours

## The problem

With [profiles](files-by-profile.md), 12 of a second reader's 49 doubtful files still moved money unasked, and so did a credit note `CN-17` among `INV-` rows.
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
- **Compare only rows that no other question tells apart.** Not built. It would save a question beside a type column, but a credit note that is `Overdue` among `Open` invoices would hide behind that answer.

## The trade-off

`urgent` beside one row of three has the same structure as `Refund` there. A rule without words asks about both or neither. We ask, since one costs a question and the other money, and `ignore-column` ends it for the layout.
That made three more of the 85 ordinary files ask. The other design is this one without the call of `note_remark`.

## What no reader could tell

- A status in a remark, where most rows have different remarks: `Tuch, Reis, bereits bezahlt`. Nothing but the words' sense sets it apart.
- A whole file of the wrong kind, with one series, under a title that looks like a name, such as `Refunds Report`. These are the three of the 49 that still pass. No row differs.
- A credit note that has a number of the invoices' own series, a positive amount and no other mark.

A reader could tell these, and ours passes them so as not to ask about ordinary files: an even mix of series in rows that name their operation, a remark where over a third of the rows have one, and a row that only lacks a cell.
Expected figures catch all of them, if they come from the source's list of invoices.
