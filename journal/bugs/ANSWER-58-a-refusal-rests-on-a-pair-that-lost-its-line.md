# ANSWER-58: a refusal rests on a draw-and-pay that lost its line to another copy

**Open.** The judge's model found it once in about 60,000 histories: `judge_sim 36036191 --shrink`.

A line has 110.00 left. One transaction has a draw-and-pay of 90.00, and refuses the same clerk's next one, of 50.00, for lack of the line. While it is being proved, another copy's draw-and-pay takes 30.00 of that line. The 90.00 then no longer fits and comes back, so the 50.00 would have fitted.
No money is wrong, and trying again commits it. But no order of the three explains the refusal.

**Cause.** Notes keep two copies from spending the same room or cash, and nothing does that for a line. [Refusal keys](ANSWER-30-two-copies-refuse-crosswise.md) order only two transactions that both refuse something, and the other copy's refused nothing.

**Fix to try.** Beside a known copy, let a refusal for a line wait for the seal of the payments that it rests on, as every refusal does in format 3.

**Test.** `Judge.RefusesNothingForAPairThatLostItsLine` is expected to fail.
