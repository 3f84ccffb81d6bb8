# BOOK-47 and BOOK-48: what the last sweep of the loans' model left

**Fixed. Found by** `loan_sim --servicing --recovery`, with the fix of BOOK-46. It played 13,250 fresh histories from seed 7400000, of the 20,000 that we wanted, and five failed. All five failed before their recovery, and the other 13,245 came back whole.

## BOOK-47: a wire is refused between two time zones

Seeds 7402916, 7404109 and 7410829 break "a payback that fits is not refused", and did so before this round's fixes too. Each line had loans from before and after a change of its time zone, whose days then differed.

There were two causes.

| Seeds | Cause | Fix |
| --- | --- | --- |
| The first | The wire was dated the line's today, and met a loan that is paid out on that day, which had not come yet in the loan's own zone. The bank passed over that loan, but the waterfall would not, so no form of the wire existed | From format 4 the waterfall also passes over a loan whose value date had not come when the payback was sealed. Stating shares would not have been enough, since a wire that holds a surplus states none, and a correction ignores them |
| The other two | A wire with no date passed a western loan that owed nothing on its own day, and took the date of the eastern loan that it paid. On that date the western loan owed a day's interest, so the wire counted as dated ahead | A loan that owes nothing also counts when the wallet asks whether the wire has several days. Such a wire then states no date |

**Tests.** `ValueDatesInTwoTimeZones.*` and `ValueDates.AWireWithNoDateTakesNone…`.

## BOOK-48: a run out of turn that no order explains

Seeds 7404784 and 7405477 broke "paybacks out of turn are split as if each were booked alone". **The books were right, and the fault was the model's.**

In both, the bank's idle copy tidied its notes, and so spent one that a transaction of paybacks was about to spend. That transaction failed, while a later one that had counted on it committed. It was planned again, got the same shares, and took the key that had come free, but with a new number in the wallet's order.
So the paybacks were split just as if they had been booked alone in the order of their entry. The model tried only the ledger's order and that of those numbers.

The model now searches for the place of each booking that has taken a freed key, while the others keep their order, and still fails if there is none. Our first version let the whole run float, which a second reader found too wide.
