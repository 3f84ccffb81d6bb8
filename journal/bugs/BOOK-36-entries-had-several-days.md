# BOOK-36: a payback could be dated tomorrow, and the journal had days of its own

**Fixed.**

**How it showed.** A wire dated tomorrow on its line committed, and the loan then showed a credit and owed 0.00 with 5.00 outstanding. The journal dated a cancellation today, so 25,000.00 that was never wired was out for 40 days. Once a line's offset had changed, the journal and the loan differed by a day.

**Cause.** The check at entry reckoned today at +14:00. The journal worked out each day for itself, from the posting's time and the line's present terms. The same fault gave the reversal of an undated payback the day of the reversal, which nobody had reported.

**Fix.** `value_date_of` gives a payout or a payback its day in a loan's calendar, and the loan book uses it. `EntryDays` gives journals and statements the day of every entry from the same function, or from the loans themselves. A correction takes the day of its mistake.

- An undated payback can pay loans in two time zones, on two days. Its journal entry then has rows for each.
- A correction can move a payback to loans of another time zone. The journal keeps the days of its first booking, since a closed period must not change.
- A new payback is refused at entry if it is dated after today on its line. In its turn it is refused if its day has not come for a loan that it would pay, which covers loans with older terms. The wallet's own check stays at +14:00, because a row of a file that has passed must go on passing.

**Not chosen.** Saving the day in each posting would have needed an upgrade that reads every book, and 0.6 does not keep which loans a payback was first booked on. Reading a line's loans is needed only if it has had a credit or loans in several time zones, so most reports read nothing more.

**What changes for users.** A bank east of Greenwich whose lines are in UTC, the default, cannot give its own date as a value date before 00:00 UTC. The refusal names the line's day and offset. Journals of old periods now have the right value dates for corrections.

**Tests.** `Formats/ValueDates.*`, and `ClosedDays.ReportsAgreeAndNeverChange`, which holds every value date of the journal against the loans' instalments.
