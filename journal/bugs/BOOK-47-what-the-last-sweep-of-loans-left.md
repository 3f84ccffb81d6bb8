# BOOK-47 and BOOK-48: what the last sweep of the loans' model left

**Open. Found by** `loan_sim --servicing --recovery`, with the fix of BOOK-46. It played 13,250 fresh histories from seed 7400000, of the 20,000 that we wanted, and five failed. All five failed before their recovery, and the other 13,245 came back whole.

## BOOK-47: a wire is refused between two time zones

Seeds 7402916, 7404109 and 7410829 break "a payback that fits is not refused", and did so before this round's fixes too. Each line had loans from before and after a change of its time zone, whose days then differed.

We read only the first closely, and did not confirm this with a debugger. Its wire is dated the line's today, and names a loan that is paid out on that day, which has not come yet in the loan's own zone. The bank passes over that loan, but the waterfall would not, so `shortest_form` finds no form and the wire is refused. From format 4 the shares could state what the bank chose.
The other two are wires with no date, soon after a reversal.

## BOOK-48: a run out of turn that no order explains

Seeds 7404784 and 7405477 break "paybacks out of turn are split as if each were booked alone". Neither was traced, so the fault may be the model's. The first also failed before this round's fixes.
