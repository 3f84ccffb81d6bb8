# POOL-13: two copies of a bank's wallet spent the reserve

**Found by** reasoning in release 0.2, and shown by the trial of the known bugs.

**How it showed.** With 100 of cash beside the reserve, one copy paid out 10 and the other 95, from different notes. A payment of 1,000 then stayed `returning` for want of 5.

**Cause.** The reserve was an amount that each copy judged against, while any note could pay. Only a common note makes two transactions exclude each other.

**Fix.** The reserve is now the newest cash in the ledger's order, and only a return may take from it. Every copy works that out from its notes alone, so nothing new is saved.
A note's reserved part never grows, so a copy that is behind errs on the safe side. Two copies that would together take too much need a common note, and the loser is judged again.
A copy of release 0.3 does not keep the rule.

**Options that were only reasoned about.**

| Option | Why not |
| --- | --- |
| Every transaction that lowers cash spends the oldest note | A bank would make one payback a turnaround. It would have to do so with no reserve too, since a copy may not have read the first payment yet |
| A few notes as tokens, each worth a share of the free cash | A copy that is behind has a larger share, so the shares add up to too much |
| Each note may spend the free fraction of its cash | The same |
| Keep each undecided payment's own note | Returns could carry only six notes' payments, and old wallets have merged those notes |
| Let change inherit the age of its inputs | It would remove the cost below. But a copy that was restored from the seed and one that was upgraded would disagree on old notes |

**Cost.** Change and merged notes are the newest, so they can be spent only once the reserve has moved past them. The planner merges the reserve's notes on idle cores to get there.
These are waits of one payback in the planner's model, with 8 cores and proofs of a second, and with no idle merges beforehand:

| The bank holds | Before | After |
| --- | --- | --- |
| 2,000 accepted and 2,000 undecided payments, and the payback needs six notes | 1.0 s | 1.0 s |
| The same, and it needs ten | 2.3 s | 52 s |
| 2,000 undecided payments, and cash that it has just drawn | 1.0 s | 52 s |
| 100 undecided payments, and cash that it has just drawn | 1.0 s | 4.1 s |

Returns of payments no longer share a transaction with other requests.

**Tests.** `Reserve.OfTwoCopiesThatSpendTheSameCashOneIsRefused` and the property `Reserve.CopiesNeverSpendIt` fail at `59d64fe`. `Claims.APaybackGetsPastThousandsOfSmallReservedNotes` bounds the cost.
