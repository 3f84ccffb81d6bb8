# ANSWER-60: a passed draw lived off a repayment that was netted

**Found by** the judge's model, once in about 90,000 histories: `judge_sim 38010702 --passes --shrink`.

A wallet with 150.00 of room has not yet read that another copy drew 40.00. Its clerk draws 30.00, and then draws 90.00 and repays 110.00. The last two pass the first in one transaction. The first has lost its note to the other copy, is proved again, and commits.
No limit is exceeded. But in the clerk's order the 90.00 would have been refused, so the 30.00 should have ended as `overtaken`.

**Cause.** A bound request is tested for being fed against the books just before the later transaction. There it still fitted. It lacked its room only in the middle of that transaction, between the draw and the repayment.

**Fix.** It is tested against the lowest balance that the later requests of its lane reach in their order, before they add to it. Those that are still on their way count too, since the repayment's transaction may commit ahead of the draw's.

Our first version withdrew a request that had counted on a colleague's repayment in that same transaction. The next sweep found it in two of 100,000 histories, `400021387` and `400071324 --format-3`. What other lanes add there now counts in its favour.

**Cost.** If such a draw then fails, the first was withdrawn for nothing. Another copy or a cut has come between in every such case.

**Tests.** `Judge.FeedsNoDrawFromARepaymentThatWasNetted` and `ClerksOrder.APassedDrawIsOvertaken…` failed before the fix. The second has the two in one transaction and in two.
