# Which credits wait for a clerk

Release 0.7 booked a bank's entry unless one of a few heuristics objected. Testers had one wire booked twice, money booked that never came, and true credits dropped ([CREDIT-1](bugs/CREDIT-1-one-wire-was-booked-twice.md) to CREDIT-5). Making everything wait would cure that and make the hub useless. So the question was how little can wait.

## The rules that we tried

| Rule | What happened |
| --- | --- |
| Any entry of the borrower's with that sum in that week casts a doubt, unless both are lines of statements | Not built. Equal instalments that come by notifications would all wait, and a statement of 10,000 equal credits would take quadratic time |
| A sum casts a doubt only across the two kinds of file, while neither entry has been seen in both | Equal instalments are booked. But `quarter_test` held a weekly instalment of 50.00 after a restore, since only the statements had been read again |
| The same, unless each plainly names other loans | Chosen. `quarter_test` passes unchanged |
| A reversal stops every credit with a like sum | It holds other borrowers' credits for a week. A reversal that shares no id must now have just the sum |

Sums are alike within 2% and 100.00, since a statement may be net of a charge and share no id with its notification. A larger charge is caught only by an id, or by the gross amount if the file states it.

An entry's stored form and its id are as in release 0.7. What the wallet now keeps besides is in three new tables, which it fills for old entries before it reads its next file. `EntryIds` pins the ids. We also had release 0.7 read a notification and a statement with twelve awkward entries, and read both twice more after the upgrade: all were repeats, and no loan changed.

## The share that waits

`CreditsModel` makes true wires, and renders them as notifications, pages of statements and typed paybacks. These are its 40 seeds of rounds 0 to 7, with 309 true paybacks and 171 other credits for each habit of a bank. A wire went wrong if it was booked twice, on another loan or though it repaid nothing, or if it was neither booked nor waiting.

| The bank | Waiting in 0.7 | Now | Wires that went wrong in 0.7 | Now |
| --- | --- | --- | --- | --- |
| Notifies each payback in time, with all its fields | 39% | 0% | 45 | 0 |
| Drops fields, in any order, beside typed paybacks | 45% | 41% | 68 | 0 |
| The same, with other references in each kind of file | 44% | 48% | 70 | 0 |
| Has one reference for a day's run | 34% | 26% | 92 | 0 |
| Has no references | 82% | 82% | 0 | 0 |

The model is harsh: one borrower pays five sums on four loans within two weeks, and one loan is called `2027`. Half of the texts have a date, whose year release 0.7 takes for that loan. That is probably most of its first row, and it hides some of the rise that the new doubts cause.

## Time

Each credit writes about five more rows, and a file is gone through twice. These are statements of 20,000 credits from `bench/hub/statements.py`, with both releases running at once on 32 shared cores at a load of 55 to 77.

| Release | Seconds |
| --- | --- |
| 0.7 | 5.1, 4.6, 4.3 |
| Now | 7.9, 7.7, 6.6 |

The target is 10 s. One further run, beside three other tests at a load of 53, missed it with 10.1 s. Its statement of half debits took 6.8 s. No quiet machine has timed this.

Each file also reads its borrowers' lines back to a week before its first value date, in slices. So a notification costs more on a line with thousands of postings a week.
