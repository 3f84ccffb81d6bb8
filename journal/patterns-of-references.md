# Finding a reference that was typed again

## The problem

A clerk who entered `INV 1041`, and then `INV  1041` for the same amount, drew twice. A file's row was already compared with earlier requests, but by reading the whole history,
which a single entry at 1,800 a second cannot do.

## The options

Only the last was built. The costs of the others are reasoned.

| Option | Why not |
| --- | --- |
| Drop spacing and punctuation from a reference's identity | It changes request keys, and merges `1-11` with `11-1` with no way to say that they differ |
| Search the history, as a file does | Its time grows with the history |
| An index by what is left without punctuation | A second scattered write for every request, on the main path, and a second copy of every reference |
| Key the answers by what is left | No extra write, but the upgrade rewrites every answer |
| **Keep the patterns** | |

A pattern is a reference with each digit as 0. A member's invoices have a handful, so after the first few requests nothing is written. For a new reference the wallet lists the patterns
that have its letters and its count of digits, fills in its digits, and looks each result up. Usually the only pattern is the reference's own, so there is no look-up. References of random
hexadecimal each have their own pattern, and then this costs what the plain index would.

It replaced the table of spellings with guards or other dashes, since those are patterns too. The upgrade reads the keys of the answers once.

## What counts as alike

The operation, amount and counterparty must be the same, as for a row. Digits that are grouped in two different ways are not alike, since `C1-11` and `C11-1` are what a program with a
counter for each clerk sends. Digits with no grouping are like any grouping of them. Lost zeros and garbled letters are left to the check of files, since spreadsheets cause those and typing does not.

The answer is the error `lookalike`, and not the earlier request's outcome. A wrong guess then costs a question, where the other would call a new invoice drawn.
