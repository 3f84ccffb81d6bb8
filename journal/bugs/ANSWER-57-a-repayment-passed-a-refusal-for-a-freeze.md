# ANSWER-57: a repayment passed a refusal for a freeze

**Fixed.** The promise check `files_run_in_order` broke once, in `faults_of_wallet_groups`.

**How it showed.** A file's first row, a draw, was refused as `frozen` at position 1098. Its other nine rows ended at 1091, where the draws were `frozen` too and one repayment committed.

**Cause.** A request could pass an earlier one of its lane whenever that changed neither outcome. A repayment does the same on either side of a refused draw, so it went ahead. That file's answers were right, since the freeze came before all of it. We first suspected the kept refusals, which played no part.

But the passing was not safe. A refusal for a freeze is the only one that cannot be given again, since the ledger takes it only while the freeze lasts. If the thaw came between the two transactions, the earlier row was judged afresh and committed, though later rows had been refused for that same freeze. The record of [NET-8](NET-8-a-busy-party-falls-behind-at-a-distance.md) has a case: a clerk's draw committed, and her next two had been refused as `frozen`.

**Options.**

| Option | Verdict |
| --- | --- |
| Let the check excuse rows that committed during the freeze | It would hide the case with the thaw |
| Save that the refusal was passed, and end it as `overtaken` at a thaw | One more saved state, for speed that matters only in a freeze |
| **Nothing of its lane passes such a refusal** | Chosen. It replaced two special cases for thaws, and the check is unchanged |

**Cost.** In a freeze or a suspension, a lane with refusals sends one transaction for each commit, and its rows no longer gather by counterparty. So a file of grants or draw-and-pays takes a commit for each change of counterparty until the thaw. Other clerks do not wait.

**Tests.** `ClerksOrder.NothingPassesARefusalForAFreeze` and `ClerksOrder.AProofDoesNotPassARequestThatAFreezeHasRefusedMeanwhile`.
