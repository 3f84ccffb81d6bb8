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
but never wrong on the two encodings that we expect nearly all files to have, and we already link it.
We took ICU, and the preview now shows a reference that depends on the guess.

That left a real gap: a clerk who ignored that line could enter a garbled reference, and then the same
row again under its true spelling. Now such a file can be previewed, since totals do not depend on the
guess, but not entered until the encoding is stated. Refusing every non-Unicode file with a non-ASCII
reference would also have refused an ordinary German export. So we ask, of each of 17 code pages, whether
it would read the operations the same and a reference differently. `Rückzahlung` leaves only code pages
that agree on `Ü`. The test is on the cell as read: the first version looked at the normalised
reference, and missed a Cyrillic `Я` misread as `ß`, which in capitals is `SS`.

## Other choices

- **libcsv, in strict mode.** A lenient parser lets one unclosed quote in a remarks column swallow the
  rows after it, and the totals still look plausible. After a misplaced quote we restart the parser on the
  next line, so that all bad rows are still listed at once.
- **The separator does not settle the number format.** Semicolons suggest a decimal comma, but a wrong
  guess is a factor of a thousand. Only a cell that fits one format alone settles it.
- **An unquoted `12,500.00`** does not always make a row too wide: the extra cell may be empty, or fill
  a column that the row had left out. So we also look at whether the next cell looks like the tail of a
  number in a column that otherwise holds none.
- **Exponents are refused**, exact or not, since `1.2E+06` is how Excel saves a rounded number.

Re-saving the examples in about 200 ordinary ways found one wrong refusal: a remark beside an otherwise
empty row. Such rows are now skipped.
