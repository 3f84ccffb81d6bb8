# Capitals make no name

## The problem

After [profiles](files-by-profile.md) and [traits](odd-rows.md), only 1 of a second reader's 49 doubtful files passed. But the rules had been tuned on those files, and the files were not kept.
We wrote 74 new doubtful files and 88 ordinary ones, all model-labelled and chosen to be hard. Of these, 24 doubtful ones were entered unasked.

One kind was worse than the rest. Two words with capitals passed for a name, unless a list objected. So once a clerk had confirmed Tally's `Bills Receivable`, its `Bills Payable`, with the same headings, was drawn with no option and no question.
So was a list of nothing but credit notes, in which no row differs from another.

## The decision

- **The party's own name passes, and other capitalised words ask once.** The wallet knows that name, in any case or script. A name with a legal form, an author, and `Alder report` still pass.
- **A title that names another operation than the stated one asks.** The words come from the contract's operations.
- **A confirmed export's only series is part of its layout.** In a layout that has answers, nothing is proposed for a new title.
- **Three more differences between rows ask:** a remark or a digit that only some rows have, three kinds of which one is rare, and a column that repeats the amount in most rows but not all.
- **Addresses of mail, the web and telephones pass,** as do a date in any language and a footer that counts the rows. `Page 1 of 1` under the references is no longer a bad row.

## The options

These are for files whose operation is stated. Each of the last four changes one thing in the version that has all the new rules for rows, and still has names by capitals.

| Reader | Ordinary files that stop, of 88 | Doubtful files that pass, of 74 | Other tests that fail, of 199 |
| --- | --- | --- | --- |
| Release 0.4 | 8 | 53 | |
| Before | 54 | 24 | |
| New rules, with names by capitals | 46 | 15 | 0 |
| **Without names by capitals** | 46 | 8 | 1 |
| Any title passes unless a list objects | 25 | 22 | 12 |
| No words for units or cancelling | 46 | 19 | 12 |
| No known headings of other columns | 47 | 14 | 35 |

Then we wrote a second set, with more of the titles that the old rule passed, and changed nothing for it.

| Reader | Ordinary files that stop, of 33 | Doubtful files that pass, of 24 |
| --- | --- | --- |
| Release 0.4 | 5 | 19 |
| Before | 9 | 14 |
| Now | 13 | 4 |

So the gain in safety held, and the gain in questions did not. `Offene Posten` and `Offene Angebote` have one form, so a rule without words asks about both or neither. We ask, since one costs a click and the other money.
One of the 13, the footer `6 Positionen`, has since been put right. Where each row names its operation, 17 of all 98 doubtful files pass, against 43 before. No run knew the party's name. Both sets are in `contracts/pool/files/hard_files.txt`, with today's outcomes, misses included.

## A wrong guess

We first kept names by capitals, saved each confirmed file's titles, and asked when one had taken another's place. That worked for Tally, but did nothing for a first file, and was a second mechanism for titles. Deleting the rule made it idle.

## The reader's size

| Lines, without tests | Release 0.4 | Before | Now |
| --- | --- | --- | --- |
| `member/sheets` | 7,367 | 7,462 | 7,265 |
| `contracts/pool/files` | | 1,584 | 1,695 |

About 100 lines only moved, since the pool now reads its own results. About 460 in the two folders read the details of loans, which 0.4 did not have. Even without those, the whole is 1,100 lines larger than it was.

- A reference outside ASCII, in a file that is not Unicode, now always waits for the clerk's word. That replaced a comparison of 17 code pages, which spared the question only if an operation's word had the same accents.
- A sheet that may hold requests is now asked about once. That replaced matching its references against those that are read, and a refusal at each upload.

Profiles replace nothing else that we could find. The lists that remain are about 60 lines, and the table above shows what each prevents. The checks of moved cells (13 tests fail without them), conditional formats and stale formulas find a slip in one row,
and a saved answer would let next month's slip through. Reading workbooks takes 2,000 lines, as it did.

## The last twelve

That left 12 doubtful files that were entered unasked, and five more where each row names its operation. [The next entry](what-only-sense-tells.md) deals with them.
