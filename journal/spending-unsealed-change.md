# Spending change before it is sealed

Nothing here is built. The gains are from the planner's model, and the costs are reasoned.

## The problem

Near a limit, a request waits about 1.3 s for change that is in another proof. If that change could be spent as soon as its proof starts, the model's p99 for `limit` falls from 1.87 s to 1.33.
If it could be spent at its commit, the p99 is 1.58.

A child may commit only if its parent has. The ledger must check that without learning which transaction is the parent, and the child's proof starts before the parent exists.

## The search

| Design | What stops it |
| --- | --- |
| The child names its parent | It links the two in public, and so shows who is near a limit |
| The two travel as one record | The same, and the parent waits for the child |
| The child names 16 recent transactions, one of them its parent | The others must also be unfinished when its proof starts, and a wallet knows no stranger's unfinished work |
| Every wallet announces its leaf when a proof starts, and children prove against the tree of announcements | The child must still show that its parent later committed. Aborting every child of a tree with one failed parent lets any member stop the ledger |
| The child proves against a hidden leaf, and a second, quick proof ties that leaf to a sealed root | It is private, and it is the design to try with a real prover. A mock for the second proof would make proving cheaper than the one second that every figure assumes. A real proof of one in 2,900 leaves, for each of six inputs, adds about 5 kB and milliseconds of checking to every transaction, since all have one shape |
| The child spends the parent's inputs too, under nullifiers for a range of their value | Ranges need a nullifier for each unit, or show their size. Equal pieces are that design with fixed ranges, which format 1 had |
| The child replaces the parent, and carries both requests | Built already for a young draft. For an older one it makes the first request wait instead |

## The choice

Only the fifth keeps the privacy and gains the round, and it cannot be built honestly on the mock. So the wait is attacked in the planner, by keeping notes of suitable sizes.
