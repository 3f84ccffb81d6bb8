# What only the sense of a word tells

## The problem

Of the 98 doubtful files in `contracts/pool/files/hard_files.txt`, 12 were entered with no question when the operation was stated, and 17 when each row named it.
Each would have moved money wrongly. The files are model-labelled and chosen to be hard. Most passed through an exception that we had made to spare an ordinary file a question.

## The decision

Where an ordinary file and a doubtful one have the same form, both ask once. The only exception is a column whose heading says that it holds remarks or names. No word was added.

| Kind | Example | Files ended | Change | Ordinary files that now ask |
| --- | --- | --- | --- | --- |
| A few different words under an unknown heading | `Estado`: `Abierta, Pagada, Vencida` | 2 | The rule that took varied words for free text is deleted | Up to 12 names or remarks under an unknown heading, such as `Verwendungszweck` |
| A date that only some rows have | `Bezahlt am` | 3 | Having a date is a trait, and both answers hold in later files | A date of shipping with gaps. A due date may have them |
| Four or more numeric codes | `840, 978, 392, 840` | 1 | Figures of one length that repeat are codes | Such as four numbers of weeks |
| A word taken for a name | `Quotation report`, `Source: Sandbox` | 2 | The rule is deleted, since the wallet knows the party's name | `Source: Xero` |
| A currency's name in a remark | `in euros` | 1 | ICU's names count after a number or a short word | `on euro pallets` |
| Remarks on half of the rows | `Refund` | 1 | The bound moved from a third of the rows to a half, for remarks without a number | Any such column |
| Another operation in a title, over rows that each name theirs | `Repayments` over draws | 3 | Titles are compared with the rows, and not with an option | None that we found |

The bound on remarks only moved. With remarks on four rows of six, the same file is a twin like those below.

| Files | Before | After |
| --- | --- | --- |
| Doubtful ones that pass with the operation stated, of 98 | 12 | 2 |
| The same where each row names it | 17 | 4 |
| Ordinary ones that stop with the operation stated, of 121 | 58 | 57 |

Two ordinary ones were freed, a telephone number and `Seite 1 von 1`, and one now asks. The rules were made for these files, so new ones will do worse.

## What failed

- **Any figure that only some rows have.** We first asked about every such column. That stopped files with an order's number or a fee on some rows, in four tests, so only dates count.
- **Any remark on half of the rows.** It asked about `order 4471` in the test that changes files as people do.

## The four that pass, and their twins

A file with a column of remarks must ask nothing, and so must a plain table in which a clerk gave each row its operation. Each twin is in `hard_files.txt` too.

| Doubtful | Ordinary twin |
| --- | --- |
| `Remarks`: `Tuch, Reis,` **`bereits bezahlt`**`, Tee, Jute, Seide` | `Remarks`: `Tuch, Reis,` **`grüner Pfeffer`**`, Tee, Jute, Seide` |
| `Notes`: `first order, samples included,` **`buyer is insolvent`**`, …` | `Notes`: `first order, samples included,` **`buyer is travelling`**`, …` |
| Rows that each say `draw`: `INV-1041, CN-16, CN-17, INV-1043, CN-18, INV-1045` | The same with `EX` for `CN` |
| Rows that each say `draw`: `INV-1041, PMT-3, CN-17, INV-1043, CN-18, INV-1045` | The same with `LC` for `PMT` and `EX` for `CN` |

In all four the wallet enters what the row's own cells ask for. The last two do ask when the operation is stated for the whole file.

Asking once about every column of remarks would empty this table, but would not keep the money right. The only answer that lasts is "this column never keeps a row out", and next month's `bereits bezahlt` would pass under it.
Asking about each new remark would stop every file. Expected figures catch these rows, if they come from the source's list of open invoices.
