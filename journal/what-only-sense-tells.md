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
| Several series, in rows that each name their operation | `INV-1041, CN-16, CN-17, INV-1043` | 2 | Such a file asks too, once a series has two rows | One with two series of invoices |

The bound on remarks only moved. With remarks on four rows of six, the same file is a twin like those below.

| Files | Before | After |
| --- | --- | --- |
| Doubtful ones that pass with the operation stated, of 98 | 12 | 2 |
| The same where each row names it | 17 | 2 |
| Ordinary ones that stop with the operation stated, of 121 | 58 | 57 |

Two ordinary ones were freed, a telephone number and `Seite 1 von 1`, and one now asks. The rules were made for these files, so new ones will do worse.

## What failed

- **Any figure that only some rows have.** We first asked about every such column. That stopped files with an order's number or a fee on some rows, in four tests, so only dates count.
- **Any remark on half of the rows.** It asked about `order 4471` in the test that changes files as people do.

## The two that pass, and their twins

A file with a column of remarks must ask nothing. Each twin is in `hard_files.txt` too.

| Doubtful | Ordinary twin |
| --- | --- |
| `Remarks`: `Tuch, Reis,` **`bereits bezahlt`**`, Tee, Jute, Seide` | `Remarks`: `Tuch, Reis,` **`grüner Pfeffer`**`, Tee, Jute, Seide` |
| `Notes`: `first order, samples included,` **`buyer is insolvent`**`, …` | `Notes`: `first order, samples included,` **`buyer is travelling`**`, …` |

In both the wallet enters what the row's own cells ask for, and the preview lists the column as ignored. This limit stays.

Asking once about every column of remarks would empty this table, but would not keep the money right. The only answer that lasts is "this column never keeps a row out", and next month's `bereits bezahlt` would pass under it.
Asking about each new remark would stop every file. Expected figures catch these rows, if they come from the source's list of open invoices.

## What it costs the six exports

Each confirmed sample was saved again in other ways, 331 in all. None was misread. The number that gave the expected result fell from 234 to 220, and was 221 on the final reader. The rest got a question or a refusal that named the cause.
Twelve of the fourteen have `Safode report` or `Source: Safode` above the table, where Safode is not the party's name. Those are the twins of `Quotation report` and `Source: Sandbox`, so a plain title with a stranger's name now asks once.

## The ordinary files that still stop

Of the second set of 33, 11 stop. We looked for a rule of form for each, and every one would also pass a doubtful file.

| Ordinary | The rule that would pass it | It would also pass |
| --- | --- | --- |
| `Offene Posten`, `Elenco fatture`, `Debtors Listing`, `Customer Ledger Entries` | A short title is a name | `Offene Angebote`, `Vendor Ledger Entries` |
| `Birch & Sons`, at another party | An ampersand makes a firm | `Credits & Refunds` |
| `Payment terms: 60 days` | A label is read as a column's heading would be | `Vendor: All` |
| `Days`: `30, 60, 90` | Round figures are no codes | A status of `30`, `60` or `90` |
| `Agent`, `B/L No` | A few words or series under an unknown heading pass | `Stato`, `Beleg` |
| `by air` on half of the rows | Any remark passes | `pagata` on half of the rows |
| `E&OE` under the references, which is refused | A reference alone is a footer | A row whose amount was forgotten |

## The word lists stay

We switched off ten patterns of `sheets/vocabulary` one at a time, hoping that the new rules had made some idle. Each still fails tests of the corpus.

| Without the words for | Tests that fail, of 204 | Why no rule replaces them |
| --- | --- | --- |
| Cancelling, in a title or anywhere | 1, 5 | Remarks pass unasked, and `Credit notes` is made of plain words |
| Units, and amounts | 3, 9 | They keep `dollars` from being proposed |
| Balances | 3 | A balance need not be a sum of the rows |
| Headings of settlement, units and types | 1, 1, 3 | A number or a date under them matters even in one row |
| Headings of remarks, and of names | 15, 20 | They are how ordinary columns pass |

## No encoding is guessed

ICU's detector used to choose an encoding for any file that was not UTF-8. A short file has too little text for that, so we had added a question for each reference that depended on the guess.
Now a file is UTF-8 unless the clerk states another encoding, and the refusal names the two that Excel writes. The cost is that a plain CSV from Excel with an accent in it, or a file in UTF-16, needs the encoding each time, where 0.4 often read it unaided.

One check stays, since it guards against a second draw. Some Chinese references in GBK are also valid UTF-8, and would be entered under another spelling. A reference that looks garbled so waits for a stated encoding.
