# Screens and reports for a million loans

## The problem

A bank with 30,000 lines and a million loans should load each screen in 200 ms and a month-end report in 10 s, and a colleague should wait at most 50 ms longer meanwhile.
Reading every loan from the encrypted store takes a second, so no screen may do that.

`bench/service/loan_book.py` makes such a book, in which the line of rank n has about 1/n of the loans. All figures are from a 32-core machine with a load of 60 to 200 from other work, so they are high and noisy.

## Decisions

| Change | Without it | With it |
| --- | --- | --- |
| Open loans are in memory, 32 bytes each, in the order in which paybacks take them | Ageing reads the store, as it still does for a past day: 1 to 2 s | 80 ms |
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

## What is still slow

- A correction books its line again in one task. Cancelling a loan with 1,000 later ones on its line held the wallet for 0.1 s, and one with 43,000 for 1.4 s.
  Passing over the paybacks that name their loans looked easy, but an earlier one that names none may now reach those loans. It was not built.
- A search by due date among loans of any status has no index, and may take a second.
- Working out the book after an upgrade took 406 s, in slices beside other work. Requests go on meanwhile, and calls about loans get `catching_up`.
