# Screens and reports for a million loans

## The problem

A bank with 30,000 lines and a million loans should load each screen in 200 ms and a month-end report in 10 s, and a colleague should wait at most 50 ms longer meanwhile.
Reading every loan from the encrypted store takes a second, so no screen may do that.

`bench/service/loan_book.py` makes such a book, in which the line of rank n has about 1/n of the loans. All figures are from a 32-core machine with a load of 60 to 200 from other work, so they are high and noisy.

## Decisions

| Change | Without it | With it |
| --- | --- | --- |
| Open loans are in memory, 32 bytes each, in the order in which paybacks take them | Ageing reads the store: 1 to 2 s | 80 ms |
| One index by reference, and of the loans that have ever been repaid or cancelled. No entry is erased, so it serves any past time. It replaced a hash in memory and a table of references | A search that finds nothing reads all: 1.0 s | 5 to 7 ms |
| The page's lists of loans and lines take any seal of the last second, unless their own clerk has just acted | Beside a colleague, each call's worst was up to 360 ms | 119 ms |
| The journal writes an entry's shared cells once, guards a member's name once, and passes over payments | 15 and 18 s | 7.8 and 11 s |

The wait for a seal was a surprise, since it does not depend on the book: with 1,000 loans it was still up to 265 ms. A list shows every answer that the wallet has given, and at a busy bank one is
always awaiting its seal. Programs keep that promise by default. So do History, Payments and the balances on the page, where an accepted payment must not look undecided.

## Figures

| Call | 30 lines, 1,000 loans | 30,000 lines, a million loans |
| --- | --- | --- |
| A page of lines, sorted or searched | 4 to 6 ms | 15 to 34 ms |
| Ageing and maturities | 7 ms | 80 ms |
| A page of loans, or one loan | 4 to 6 ms | 4 to 33 ms |
| Terms, a wire, a reversal, an extension, a write-back | 40 to 520 ms | 26 to 1,200 ms |
| All loans at a past time, as CSV or JSON | Under 0.5 s | 6 to 8 s |
| Ageing, lines and the busiest line's statement at a past time | Under 0.5 s | 1, 3 and 2 s |
| The journal of a period with almost no entries, and of one with all million payouts (266 MB) | Under 0.5 s | 3.8 s, and 7.8 to 11 s |

Screens are medians of five, with the TLS handshake. A request's time includes up to two seals, if it follows another. The wallet peaked at 189 MB.
Screens and reports added at most 4 ms to the colleague's median. Her longest wait grew by 64 ms during the whole journal, and by at most 10 ms otherwise.

## Past days and long corrections

Two things still missed their targets. A screen of a past day read every loan. And a correction booked its line again in one task, which held the wallet for 1.4 s before 43,000 later loans.

**A past day is read from spells.** A spell is a time in which a loan had one due date and one amount outstanding. Each open loan keeps when its spell began, in bytes that were padding.
Ended spells are saved by the day of their end, so a past day reads only those that have ended since. Keeping them in memory would have grown with every year, and was not built.

**A correction goes a posting at a time,** back to the mistake and forward again, with a saved cursor. A short one still ends in its own task. Passing over the paybacks that name their loans looked easier,
but would bound nothing on a line whose paybacks name none. The price is that a long correction takes longer in all, and that screens of loans wait for it.

These are from one run on 32 cores with a load of about 5. The earlier figures had a far higher load, so only part of each gain is the change's. Lines, whose code did not change, show how large that part may be.

| What | Before | After |
| --- | --- | --- |
| Ageing of a past day | 1 to 2 s | 189 ms, and 209 at worst |
| A page of a past day's open loans | Up to 2 s | 111 to 139 ms |
| A page of a past day's lines | Up to 3 s | 697 ms |
| What cancelling an old loan adds to a colleague's longest wait | About 1.4 s, before 43,000 loans | 136 ms, before 51,000 |
| The time until that line is booked again | 1.4 s | 7.2 s |

The reports took 1 to 7 s, and the whole journal 10 s. The colleague's longest wait grew by 62 ms during the present's screens, and by 196 ms during nine requests of which five were corrections. Neither was traced.

## A past day's lines

The totals need every line, and each line's last posting before that day is on a page of its own, which must be decrypted. So each transaction that changes lines now logs them in one row, with the next two other lines in turn.
Any 15,000 rows then hold all 30,000 lines, on pages that follow each other. Each row also says how many lines there were, so the reader knows when it has them all. Until the log has made its first turn, postings supply the rest.

| Option | Result |
| --- | --- |
| A look at each line's postings | 584 and 607 ms, for the last month and the middle of the history, at a load of 40 |
| **The log** | 97 and 120 ms at a load of 135, and 115 and 107 at 100. It costs a row of about 350 bytes for each such transaction, and nothing for a draw |
| Look only at lines that have changed since, or keep spells of lines | Not built. Both cost more the older the day is |
| Remember the last day that was asked for | Not built. The first screen would be as slow as before |

## The colleague's longest wait

These runs shared 32 cores with a load of 40 to 135, so the longest wait of an idle wallet itself varied by 50 ms.

| Beside | Added to her median, ms | Added to her longest wait, ms |
| --- | --- | --- |
| The present's screens | 4, 16, 3 | 32, 49, 80 |
| A past day's screens | -1, 10, 3 | 22, -7, 68 |
| Reports, which took up to 6 s, and 12 s for the whole journal | Up to 15 | Up to 9 |
| A wire, a reversal, a write-off, a write-back or an extension, each alone | None | Up to 14 |
| The same in a row, with two cancellations from before a large wire | 0, -1 | 282, 612 |
| One such cancellation | 24, 0 | 157, 203 |

At a load of 270 even single requests added up to 945 ms. We did not trace that; provers run at low priority. Profiles show two causes that are the wallet's own, and both remain.

- **One payback is booked in one task, however many loans it pays.** Cancelling an earlier loan books the large wire again. The longest burst then took 45 ms of the loop, and about 90 ms of the store's thread, which holds up every read.
  Slicing within a posting needs a new saved cursor, and would make a line wait after any large wire. It was not built.
- **Ageing walks all open loans on the loop,** in about 60 ms. Two thirds of that is the walk itself, probably since each node of the tree holds only seven loans and misses the cache. Larger nodes were not tried.

## What is still slow

- A past day costs more as more loans have been repaid since. In this book a quarter have had a payback.
- On a line with a write-off, a correction still reads the postings since its mistake in one task.
- A search by due date among loans of any status has no index, and may take a second.
- Working out the book after an upgrade took 406 s, in slices beside other work. Requests go on meanwhile, and calls about loans get `catching_up`.
