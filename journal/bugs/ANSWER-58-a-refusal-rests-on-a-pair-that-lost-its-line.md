# ANSWER-58: a refusal rests on a draw-and-pay that lost its line to another copy

**Fixed in part.** The judge's model found it once in about 60,000 histories: `judge_sim 36036191 --shrink`.

A line has 110.00 left. One transaction has a draw-and-pay of 90.00, and refuses the same clerk's next one, of 50.00, for lack of the line. While it is being proved, another copy's draw-and-pay takes 30.00 of that line. The 90.00 then no longer fits and comes back, so the 50.00 would have fitted.
No money is wrong, and trying again commits it. But no order of the three explains the refusal.

**Cause.** Notes keep two copies from spending the same room or cash, and nothing does that for a line. [Refusal keys](ANSWER-30-two-copies-refuse-crosswise.md) order only two transactions that both refuse something, and the other copy's refused nothing.

**Fix.** A refusal for lack of a line no longer shares a transaction with the payments that cause it. It goes in a later one, which is sent once a seal shows what the line took. Beside a known copy that always holds.

**Cost.** Such a refusal takes a second transaction, even in a wallet with no copy. Beside a known copy, a line that paybacks keep freeing gives no refusal for as long as they come, and its pairs commit in their order.

**What is left.** With no known copy the rule is off while more than 64 requests wait, and for a request that a dropped proof has delayed. Without that, a lone wallet at a full line would [starve beside every payback](../refusals-beside-grants.md). So a copy's very first transactions can still meet the bug. A wallet remembers a copy for 35 days.
A complete cure would have each payment take a refusal key until its store's first commit is sealed. That was not built, since it would allow every quiet payer only four transactions in its first turnaround.

**Tests.** `Judge.RefusesNothingForAPairThatLostItsLine` and `PairThatLosesItsLine.CausesNoRefusal` failed before the fix. `PairThatLosesItsLine.CausesNoRefusalOnASecondTry…` is expected to fail.
