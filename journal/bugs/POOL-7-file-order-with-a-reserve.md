# POOL-7 and TEST-1: a file lost its order with a reserve, an approval and a restart

**Found by** the planner's property test in release 0.3, which took it for one seed in 800. The trial of the known bugs showed it every time with three rows.

**How it showed.** A bank with an undecided payment uploaded a repayment of 80, a draw of 50 and a payment of 30. The first row was approved, and the wallet
restarted during the proof. The first two rows were refused, though all three were covered. `Runs.FreezesFailuresApprovalsAndRestarts…` failed in half of all rounds for the same reason, which is TEST-1.

**Cause.** A transaction from before a restart may still commit, so an earlier request yields to a saved *overtaker* wherever a reserve could pay for both.
Every row after an approved one was saved as an overtaker, even one in the same transaction or in a run that follows it. The first row then yielded to rows
that could never commit without it. To keep them from waiting for each other, the overtakers were judged as if they were in no file, and so without the rows that covered them.

**Fix.**

- The wallet saves whether a row went alone or in a run. Rows of the same file yield only to one that went alone. The balance covered that one and all
  earlier rows together, so they yield only if a colleague has taken money since.
- A run does not pass an undecided row of its file if both take from a balance that has a reserve. That was the one case in which a run needed its own file to yield.
- When a run overtakes, the file's rows that are in flight are saved with it, so that none of them yields to a colleague while the run counts on it.
- Overtakers stay in their file. They only stop waiting for rows that were not sent.

**Cost.** At a party with a reserve, rows that depend on each other and stand behind a row awaiting approval take a turnaround for each dependency.
Release 0.3's saved overtakers count as having gone in a run.

**Tests.** `Runs.ARestartWithAReserveAndAnApprovalKeepsTheOrder` fails on 0.3. The property test is unchanged, and passed rounds 1 to 250, as did `MixedTraffic.EveryRequestEnds…` in rounds 31 to 250.

**Options that were only reasoned about.** Netting what the overtakers may take fails once a freeze bars the draw that they net against. Saving each transaction as it is sent is exact,
but costs a sync between the proof and the sending. Waiting for the old transactions' roots to expire needs seals from an idle ledger. [note-choice.md](../note-choice.md) has three earlier tries.
