# TURN-7: a payback starved while undecided payments kept arriving

**Fixed. Found by** the tester of the core, on release 0.7. It is of rank 1, and needs no fault.

**How it showed.** Borrowers sent a bank with two cores eight payments a second, which nobody decided. A clerk accepted one of 100,000, and booked a wire of 60,000. That stayed `pending` for as long as payments came, and so did her next acceptance and her stop.

**Cause.** The reserve is the newest cash, so the bank's free cash lay in its hundred oldest, small notes. The planner merged the largest spendable notes, which made them the newest, and so reserved. The large note did move towards the front. But as soon as a part of it was spendable, it counted among the largest, and was merged to the back again.

**Fix.** Under a reserve of more than six notes, a lack of cash has one plan, `Till::merge_towards`. It first makes one note that holds the amount. It then leaves that note alone, and merges all the older ones. Their number is fixed by then, so later payments add nothing to the wait. This replaces `merge_of_reserve`.

**What failed.** The first version also replaced a merge that a repayment needed for its debt, though its cash was at hand. Two seeded properties of the planner hung. The plan now applies only while six notes cannot cover the cash.

**What was not taken.** A reserve that lies in the payments' own notes would need no such moves. But copies stay safe only if all of them use one rule, and a copy that runs 0.7 uses this one.

**Cost.** The wait is bounded, but not short: a proof for every six undecided payments that are older than the note. A stop still waits for its own clerk's earlier acceptance, and so for that.

**Tests.** `ReserveInAStream.LetsAPaybackHaveTheCashOfOneLargePayment` got no answer before the fix. Its twin with many small payments passed before too, and guards the first half of the plan.
