# Reading spreadsheets

The worst thing that an import can do is to read a row as another, valid row. A wrong amount moves
the wrong money, and a wrong reference defeats exactly-once, since the reference is what makes a repeat
a repeat. So each choice below prefers a refusal that names the row.

## Which library tells the encoding

We began with uchardet (commit 283de2e), guessing that a dedicated detector would beat ICU's. It read
the example files and their variants right. Those runs compare totals, though, and totals do not
change when a reference is garbled. So we generated 252 files of 1, 3 and 30 rows with non-ASCII
references, with and without a buyer's name in the same language, and compared the references:

| True encoding | Files | uchardet: right, wrong, refused | ICU: right, wrong, refused |
| --- | --- | --- | --- |
| UTF-8, no BOM | 60 | 56, 4, 0 | 60, 0, 0 |
| windows-1252 | 72 | 60, 12, 0 | 72, 0, 0 |
| windows-1250 | 36 | 24, 12, 0 | 12, 24, 0 |
| windows-1251 | 24 | 12, 11, 1 | 8, 16, 0 |
| Shift_JIS | 24 | 8, 6, 10 | 0, 24, 0 |
| GB18030 | 24 | 15, 9, 0 | 10, 14, 0 |
| EUC-KR | 12 | 0, 2, 10 | 5, 7, 0 |

Neither is good on a short file in a local code page; a few letters are not enough. ICU is worse there,
but was right here on the two encodings that we expect nearly all files to have, and we already link it.
(It does take some UTF-8 for windows-1252: see [FILE-5](bugs/FILE-5-guessed-encodings.md).)
We took ICU, and the preview now shows a reference that depends on the guess.

That left a real gap: a clerk who ignored that line could enter a garbled reference, and then the same
row again under its true spelling. Now such a file can be previewed, since totals do not depend on the
guess, but not entered until the encoding is stated. Refusing every non-Unicode file with a non-ASCII
reference would also have refused an ordinary German export. So we ask, of each of 17 code pages, whether
it would read the operations the same and a reference differently. `Rückzahlung` leaves only code pages
that agree on `Ü`. The test is on the cell as read: the first version looked at the normalised
reference, and missed a Cyrillic `Я` misread as `ß`, which in capitals is `SS`.

## Other choices

- **libcsv, strict first.** A lenient parser lets one unclosed quote in a remarks column swallow the
  rows after it, and the totals still look plausible. The first release was only strict, and refused
  `Steel pipe 8" x 40`. Now a record that the strict rules refuse is read again leniently, as one line, and
  counts only if it still has a cell for every heading. We had believed that strict rules could not lose
  a row, and were wrong: two ditto marks on successive rows are one valid quoted cell. So a cell with a
  line break that [seems to hold a row](bugs/FILE-3-rows-dropped-in-silence.md) is refused too.
- **The separator does not settle the number format.** Semicolons suggest a decimal comma, but a wrong
  guess is a factor of a thousand. Only [cells that fit one format alone](bugs/FILE-4-wrong-amounts.md) settle it.
- **An unquoted `12,500.00`** does not always make a row too wide: the extra cell may be empty, or fill
  a column that the row had left out. So we also look at whether the next cell looks like the tail of a
  number in a column that otherwise holds none.
- **Exponents are refused**, exact or not, since `1.2E+06` is how Excel saves a rounded number.

Re-saving the examples in about 200 ordinary ways found one wrong refusal: a remark beside an otherwise
empty row. Such rows are now skipped.

## Other columns are not irrelevant

The first release read three columns and ignored the rest. Tried with real reports, it drew 250,000 yen
as dollars, drew a subtotal, and drew a row marked as reverted. We considered refusing any file with a
column that the clerk had not dismissed by name. Nearly every export has such columns, so clerks would
learn to dismiss them all. We look at what the cells say instead, and list the ignored columns in the
preview.

Word lists cannot be complete, so two of the checks need no language. A total is also known by being the
sum of the rows just above it, if its reference is the first with no digit. The sum alone is not enough:
100, 100, 200 is an ordinary run of invoices. And since a draw is a debit in one party's books and a
credit in the other's, a mark is held only against the marks of the file's other rows.

A name is the same kind of thing. A bank's list of drawdowns by borrower was entered as the bank's own draws,
since a draw has no counterparty and the cell was never looked at. Refusing every column of names would
refuse an exporter's report of its buyers. So a bank's draw may name nobody else in any column, and an
exporter's only outside the counterparty column, and no other member under a heading such as Customer.

## Results that come back

Clerks open a result, save it and upload it. LibreOffice turned `007000` into `7000`, which was drawn again.

| Guard in CSV | Outcome |
| --- | --- |
| Quotation marks | What we had. Spreadsheets convert quoted numbers too |
| `="007000"` | Shows well, but is saved as its value, so the next opening loses the zeros |
| An apostrophe | Chosen. It is visible, and is kept at every saving. Entry already ignores it |

Guarding every reference would break each look-up that a clerk or program makes in the file. So text is
guarded only if all its words could belong to a value, such as a month in any language that ICU knows.
That list cannot be complete, and clerks also edit cells. So a row that says it was entered must be known to the wallet.

libxlsxwriter 1.1.4 writes only to files, and a party's requests must not reach a disk unencrypted. Its
output goes to a memory file and its scratch files to `/dev/shm`, and the workbook is read back before it is sent.

## Which library reads .xlsx

Debian 12 has one C or C++ library that reads the format, Orcus 0.17 (its FreeXL reads only .xls). Given a
three-row workbook from openpyxl, Orcus returned no cell and no error, and it dropped the strike-through
of a font. That workbook has inline strings, as many report generators write. So the archive is unpacked
by libzip and parsed by Expat, as streams with limits, and we interpret the few elements that hold cells.
What we make of them is in [workbooks-as-shown.md](workbooks-as-shown.md).

## Time that grew with the square of a cell

ICU sorts a run of combining marks by insertion, so a preview of one 400 kB cell took 54 s. A limit on a
cell's size would only have moved the cost: 4,000 references of 4 kB still took 13.5 s once the long cell
was mended. So runs are folded 30 marks at a time, and a reference whose decomposition cannot fit is
refused before it is respelt. Trying other shapes found that the first heading was folded again for every
row. A cell of 16 MB, those 4,000 references, and a heading of 8 MB over 199,000 rows now each take
under 1.5 s of CPU. Release 0.2 took 17 s for the last, and was stopped after 20 s on the others.

## What a layout remembers

Columns and words are kept, by the file's exact headings. The number format is not, although that costs
a click on each ambiguous file: one template is saved by colleagues in different locales, and a remembered
decimal comma turns `1,250` into 1.25.
