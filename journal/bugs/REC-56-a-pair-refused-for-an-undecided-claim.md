# REC-56: a draw-and-pay is refused for a later claim that has no outcome yet

**Fixed** by [one judge](../one-judge.md): a request that may yet fail gets no other refused. The rest of this entry is from before that.

**Found by** the trial of the record of requests.

**How it showed.** A file's draw-and-pay got `no_room` with its whole line free. A later file had a payment to the same bank that got `no_cash`, below a row that awaited approval.
Rows that were recalled after a cut were refused in the same way.

**Cause.** Since [REC-52](REC-52-pairs-overshot-a-line-that-had-shrunk.md), a claim counted as held up whenever its lane had an unclaimed row on any line, and a draw does not wait for such a claim.

**Fixed in part.** With [REC-55](REC-55-two-files-waited-for-ever.md), a draw waits if the planner has refused the later claim beyond doubt or has it in a job, whatever else its file holds.

**A form in plain use.** The fault tour failed once on `refusals_are_deserved`. A colleague's payment had taken its place on the line after a pair, and got `no_cash` a moment later. It was in no job yet, so the pair was refused.
A request now also waits for a later single request for up to 20 s after that has had its turn. Such a one nearly always ends without it, but with a reserve it can stand behind a request that is behind the waiting one.
We found no exact test of that, and two earlier guesses had made files wait for ever, so the wait for each has a limit.
In REC-52's 8,000 random mixes nothing hung, and no mix had more overshoots or false refusals. `APairIsNotRefusedForAColleaguesPaymentThatFailsSoonAfterwards` failed before.
Its trial measured the cost. Each later payment that is too large to share the line gets its own 20 s, so a pair committed after 32 s behind 70 that all failed, and was still pending after 100 s behind 430. It had been refused falsely in both cases.
That trial also saw one pair refused, after a cut and a kill, though its room and line covered it. It did not repeat in 39 replays, and was not traced.

**What is left.** A later row of a file whose outcome depends on an approval, or which is in no job yet, or a single request that stays undecided for 20 s, still gets the draw refused, and may then fail. Nothing is drawn, and the pair can be tried again.
Release 0.3 refuses a file's row for any later claim. But it recalls no rows, and its single draws wait for more claims than they do now.

**Tried.** Waiting for such claims is what made two files wait for ever. The case of the expected failure waited for the other file's approver until REC-55 was fixed, and then committed.

**The whole fix** would recall the later unsent claims in favour of the earlier draw, so that it neither waits nor is refused. That changes which request gets a line, and needs long random testing.

**Tests.** `DrawAndPay.ARowIsNotRefusedForAPaymentThatFailsWhateverBecomesOfTheRowAboveIt` failed before. `ARowIsNotRefusedForAPaymentThatFailsAfterARejectionInItsFile` is expected to fail.

**What the narrowing cost.** The trial of REC-55's fix showed two more forms. A file's pair is refused for a later file's payments that are in no job yet and then fail, as on 0.3.
And a single pair that a cut has recalled is refused for a later payment behind an approval, in two runs of three, where 0.3 commits it. Undoing the recall would let pairs overshoot their line again, which leaves debt and is worse.

**Leads.** Random files showed two more orders once each, and neither was traced. Around a cut, two rows were refused while a later and larger row of their file committed, which 38 replays did not repeat. And an approved first row was refused, apparently for a later row of its own file.
