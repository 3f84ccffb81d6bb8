# ANSWER-57: a repayment passed a refusal for a freeze

**Fixed.** The promise check `files_run_in_order` broke once, in `faults_of_wallet_groups`.

**How it showed.** A file's first row, a draw, was refused as `frozen` at position 1098. Its other nine rows ended at 1091, where the draws were `frozen` too and one repayment committed.

**Cause.** A request could pass an earlier one of its lane whenever that changed neither outcome. A repayment does the same on either side of a refused draw, so it went ahead. That file's answers were right, since the freeze came before all of it. We first suspected the kept refusals, which played no part.

But the passing was not safe. A refusal for a freeze is the only one that cannot be given again, since the ledger takes it only while the freeze lasts. If the thaw came between the two transactions, the earlier row was judged afresh and committed, though later rows had been refused for that same freeze. The record of [NET-8](NET-8-a-busy-party-falls-behind-at-a-distance.md) has a case: a clerk's draw committed, and her next two had been refused as `frozen`.

**Options.**

| Option | Verdict |
| --- | --- |
| Let the check excuse rows that committed during the freeze | It would hide the case with the thaw |
| Nothing of its lane passes such a refusal | Built first. It replaced two special cases for thaws, and the check is unchanged. But rows no longer gathered by counterparty, and we took that cost for small. On a busy machine a retired bank's clerk then fell behind, and her stop waited 44 s |
| Save that the refusal was passed, and end it as `overtaken` at a thaw | It would turn a whole stream of draws into withdrawals |
| **The first for draws, and the second for requests with a counterparty** | Chosen. A draw fits any transaction, so passing it saves no proof |

**Cost.** In a freeze or a suspension, a lane with refused draws sends one transaction for each commit. Other clerks do not wait. A grant or a draw-and-pay that was passed in a freeze ends as `overtaken` if the thaw comes before its own transaction, even if the later one failed too. The judge's model now allows just that.

**Tests.** `ClerksOrder.NothingPassesARefusalForAFreeze`, `ClerksOrder.AProofDoesNotPassARequestThatAFreezeHasRefusedMeanwhile` and `ClerksOrder.RefusalsForAFreezeGather…`.
