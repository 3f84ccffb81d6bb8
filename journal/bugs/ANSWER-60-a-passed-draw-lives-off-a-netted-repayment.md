# ANSWER-60: a passed draw lives off a repayment that was netted

**Open.** The judge's model found it once in about 90,000 histories: `judge_sim 38010702 --passes --shrink`.

A wallet with 150.00 of room has not yet read that another copy drew 40.00. Its clerk draws 30.00, and then draws 90.00 and repays 110.00. The last two pass the first in one transaction. The first has lost its note to the other copy, is proved again, and commits.
No limit is exceeded. But in the clerk's order the 90.00 would have been refused, so the 30.00 should have ended as `overtaken`.

**Cause.** A bound request is tested for being fed against the books just before the later transaction. There it still fitted. It lacked its room only in the middle of that transaction, between the draw and the repayment.

**Fix to try.** Test it against the lowest balance that the later requests reach in their order.

**Test.** None yet.
