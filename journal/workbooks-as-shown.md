# Reading a workbook as it is shown

Release 0.2 looked for a few things that change a cell's meaning, and passed over the rest. So it drew an
invoice twice because of an escaped line break, read a repayment as a draw because an address was in lower
case, and drew the amounts of a hidden column. Each new workbook found another gap. It also refused
ordinary files: the noise of one subtraction counted as a fraction of a cent.

## What we chose

The reader now lists what it understands, and anything else gives the cell a flaw. A flaw refuses the file
only in a cell that a request is read from, since most reports have dates and percentages in other columns.
Merges and rules are stored after the cells, so a sheet is read twice. For 200,000 rows with a rule that
costs 3.6 s of CPU, against 2.2 s before.

| Question | Choice | Why not the other |
| --- | --- | --- |
| Let LibreOffice convert each upload? | No, it only judges the tests | A wallet would run an office suite on uploads, and its CSV has hidden columns and no strike-through |
| 1250.5 is shown as `1,251` | Refuse | Either number may be the one meant |
| A reference is shown as `4,417` or `2027.10` | Refuse | Other countries show it otherwise, and 0.2 read 4417 and 2027.1, so reading it as shown would draw an old row again |
| A rule strikes out rows marked "paid" | Work out simple comparisons, and refuse under any other such rule | Refusing all would block a template in which no row is marked. Running formulas is a spreadsheet's job |
| The file asks for its formulas to be run on opening | Trust a saved result, unless it is 0 or empty | XlsxWriter always asks, even with true results, and saves 0 if it was given none |
| How much noise | 0.000005 | It covers operands up to ten billion. Keeping 15 digits does not, since a difference has fewer true digits than its operands |

## Against LibreOffice

`tests/workbooks` writes each seed's workbook with openpyxl or XlsxWriter, has LibreOffice 7.4 save it again,
and compares what is read from both files with LibreOffice's HTML of them.

| Reader | Seeds | Ordinary files: read as shown, refused, misread | Odd files: read as shown, refused by name, refused otherwise, misread |
| --- | --- | --- | --- |
| Release 0.2 | 300 | 95, 100, 5 | 72, 220, 10, 98 |
| This one | 4,000 | 2,668, 0, 0 | 1,594, 3,738, 0, 0 |

Earlier runs found that the new reader accepted two malformed formats, `.` and one with a single bad
section, which LibreOffice shows differently. We had assumed that sections stand alone. They also found
`0.0000` in a note taken for "in thousands". Three other disagreements were settled in the test:

- LibreOffice's HTML counts hidden columns in a merge's width, so merges are not generated across them.
- With no format it shows 445.710000000079, where we mean to read 445.71.
- It gives a formula with no format the format of its operands, such as a percentage. We read the plain
  number, so the generated operands now have the amount's format. Once LibreOffice has saved such a file,
  the format is in it and the cell is refused.

No file from Excel or Google Sheets itself was tried. A unit test imitates the markup around their rows.
Colours were first compared by name, which [missed some](bugs/FILE-7-colours-and-stale-results.md).
