# PAGE-13: the reports of one closed day disagreed

**Fixed.**

**How it showed.** Loans and Ageing "at the end of" a day took in corrections until noon UTC of the next, so 37,817.32 fell to 26,828.65 overnight while Lines stayed. The list had a day less interest than the statement and the journal. Several files differed from their screens.

**Cause.** The fix of [BOOK-8](BOOK-8-reports-were-of-another-day.md) gave the Loans screen a day's end of its own, so that it would not depend on the reader's time zone. It sent `on`, whose interest stops at the day's start, with the time at which the day has ended everywhere.

**Options.** A day could end at each line's own midnight, which is the same for every reader. But a total over lines would then be of no one moment, and the party's statement has no line. So it ends at the clerk's midnight, as statements always did. The price is that of BOOK-8: a clerk in another time zone than the line sees the line as it stood at her midnight, which can be a day more or less of interest. Every report agrees on that figure.

**Fix.** `periodOf` gives every screen its midnight, and `Viewpoint::at_end` says what a report makes of it. The page no longer asks its own clock whether the day is over. It sends `as_of`, which is `until` for a past time, and for a coming one runs interest on to it. So today's figure is the one that the closed day will have if nothing more is entered.

| Point | Now |
| --- | --- |
| A wire of 5,000.00 was exported as 4568.06 | Both exports have `interest`, `fees` and `total`, and the screens call that sum Total. `amount` stays principal, for programs that read it |
| The Loans file lacked loans that owe only charges, and the Lines file ignored the filter | Each takes its screen's query. `status=owing` and `id` are new for that |
| A bank's journal and statement lacked what it had borrowed | `side=both`, which the page asks for by default. The API's default stays, or a program that fetches each side would book one twice |
| Details of a past day had today's figures, and Payments an old due date | One loan takes `until` and `as_of`, and a payment has its loan's due date |

**Tests.** `tests/browser/closed_day_test.py` has eight, with a clerk in Tokyo and a correction at 01:00 the next morning. Each failed on 0.6.
`ClosedDays.ReportsAgreeAndNeverChange` plays six random days of late wires, coming payouts, corrections, write-offs and changes of offset. For each it compares every list, total, value date and export, at the bank and its borrower. At the end it reads them all again, after a restart and at a wallet from the seed.
It passed 966 histories, once it allowed that interest which was paid ahead is still earned after a write-off. Eight had failed for want of that.
I then planted five faults: a cancellation dated today, a payout in its line's present time zone, a payback in one time zone only, corrections until noon of the next day, and income after a write-off. Its six seeds missed the second and the last. So terms now often change before an acceptance, and income is bounded loan by loan. Each fault then failed one to five of the six seeds, and 300 fresh histories passed.

## The loans' points of PAGE-15

These are fixed too, and `loans_page_test.py` and `whole_picture_test.py` test them.

- "Pay back" on a loan to a bank enters the payment that the borrower accepts, and says to do that before any wire.
- An expired line offers no Draw and pay, and no Reverse is offered for a credit or a payback between banks.
- A rate of "6,5" or a bad offset is refused inside the Terms dialog.
- A reversal's approval has the whole wire in its title, and gives its value date and the loan that it named.
- A payout day after the due date gets a warning.
