# REC-55: two files waited for each other for ever

**Found by** the trial of the record of requests. The fix of [REC-50](REC-50-a-pair-refused-for-claims-that-took-nothing.md) caused it.

**How it showed.** A bank that also borrows had two files. The first had a draw-and-pay and a grant. The second had a cut that needed that grant, another grant, and a draw-and-pay.
Once the first pair was approved, every row stayed pending until a restart. At any exporter, an approved pair could also wait for an approval in a later file.

**Cause.** A draw waited for a later claim on its line unless that claim's lane had an unclaimed draw, payment or release. That was a guess at what the planner holds back.
The planner also holds a claim behind rows that claim nothing, such as a grant or a plain draw that awaits approval.

**Fix.** The guess is gone. A request waits for a later claim only while `Planner::is_ending` says that the claim is in a job with no doubtful refusal, or is itself refused beyond doubt.
Neither needs a request that is held or kept back. The query only reads what the planner last judged. A job may be dropped, so the wallet's timer has such a wait judged again.
As before, a single draw also waits for a payment that has its draw and awaits approval.

**Not chosen.** Undoing the wait would bring back REC-50, and rows that a mistaken payment had recalled could be refused. A longer list of what may hold a claim up would be another guess.

**Cost.** A draw is refused if the later claims in its way are in no job yet, and they may still fail. That is [REC-56](REC-56-a-pair-refused-for-an-undecided-claim.md).

**Tests.** `DrawAndPay.TwoFilesDoNotWaitForEachOtherThroughAGrantAndACut` and `ARowDoesNotWaitForAnApprovalInALaterFile` failed before.
