# POOL-12: a return and a stop waited for the approval of an unrelated row

**Found by** the trial of what a wallet does with money.

**How it showed.** A file had a payback that awaited approval, and then an acceptance. After a stop of that line, the payment was not returned until someone decided the payback.
And a single stop did not commit while a file had a resumption behind 2,200 rows that awaited an approval.

**Cause.** Both rows had had their turn on the line, and others waited for them there. But the planner held them: the acceptance since the payback might need its cash, and
the resumption since the gate lets only about 2,000 rows wait in the line. An acceptance was judged against its line again only once it had been proved.

**Fix.** Before the wallet returns a payment, it takes an acceptance that is in no transaction back to the line's queue, which refuses it. Rows that move no money
queue apart at the gate. They cannot depend on an approval there, so their queue always moves. Letting them all pass at once was not built, since each start judges the whole line.

**Cost.** The line may hold twice as many rows of a file that has thousands of both kinds.

**Tests.** `LineOrder.AReturnIsNotHeldUpByAnAcceptanceBehindARowThatAwaitsApproval` and `LineOrder.AStopIsNotHeldUpByAResumptionAtTheEndOfALongFileThatAwaitsApproval` failed before the fix.
