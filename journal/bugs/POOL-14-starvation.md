# POOL-14: returns starved a bank's clerks, a later file an earlier one, and small repayments a large one

**Fixed** by [one judge](../one-judge.md), whose cursor passes any number of rows that depend on an approval. The time for thousands of notes is a limit, and the manual states it. The rest of this entry is from before that.

**Found by** reading the code, the stress trial, and a seed of the planner's own test.

**How it showed.** Under a stream of tiny releases, a bank's grant was pending after a minute. A file of 3,000 rows stood still while a later one of 20,000 ran.
A large repayment under a stream of small ones waited over 10 s in 15 of 1,500 seeds, and 20.8 s at most.

**Causes and fixes.**

- Each return of a release came before all other work. Returns now get at most every other start while anything else can go.
- Space went to the file with the fewest rows in the line, and the first never got fewer. Files and floods now take turns, and so do their runs.
- Space went to the clerks with the fewest waiting, and only those claimed notes in time. The large repayment's clerk had the most, so later requests spent what had been gathered for it.
  The first in line now always has space. That alone gave 6 seeds over 10 s, and 10.9 s at most.
- Merges for later claimants kept the largest notes in flight, so the first never had them all at once. They now leave alone the notes that would cover it. With both, the longest wait of 1,500 seeds is 6.2 s.

**Cost.** The last two take repayments whose cash has just come from a p99 of 2.57 s to 2.26 in `planning_bench`. [POOL-8](POOL-8-a-clerks-order.md) has the other figures.

**What stays.** A request for most of a balance in 16,000 notes takes minutes, since a proof removes five. Rows that move money wait behind about 2,000 that depend on an approval,
since each start judges the whole line. Both end with right answers, and each has a test that is expected to fail.

- The manual promised a turnaround for each factor of six in a request's notes, which holds only with a core for every six notes. In the planner's model on 8 cores, 36 notes take 2.8 s, 216 take 7.9 s, 1,296 take 35 s and 16,000 take 402 s.
  No choice of notes can keep that promise, since 1,296 notes need 259 proofs. The test is `Claims.ARequestTakesATurnaroundForEachFactorOfSixInItsNotes`.
- A row behind 2,048 that depend on an approval waits until that is decided, even if it takes from another balance. The test is `Gate.ARowBehindThousandsThatDependOnAnApprovalWaitsOnlyIfItDoesToo`.

**Tests.** `LineOrder.AStreamOfReleasesToReturnDoesNotStopABanksClerks` and `Gate.FilesTakeTurns` failed before the fix. `Claims.LaterRequestsNeitherSpendNorMergeTheNotesOfTheFirst` has three seeds that took 15 to 21 s.
