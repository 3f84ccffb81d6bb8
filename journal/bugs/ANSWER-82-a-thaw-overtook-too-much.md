# ANSWER-82: a thaw overtook a request that nothing had passed

**Found by** the second reader of the judge's model, which had been loosened to allow it.

**How it showed.** In a freeze, a clerk's grants gather by counterparty, so a later one can pass an earlier one. If the thaw came while the later one was only being proved, the earlier ended as `overtaken`. The later was then proved again, and committed.

**Cause.** The refusal was kept from the start of the later one's proof.

**Fix.** It is kept once a seal has the later one's answer. A thaw or a reinstatement fails every proof from before it, and the wallet reads it after all that came before. So nothing that is only on its way can matter.

**The model** again demands that a later request has gone ahead. For a grant or a draw-and-pay, a later one that the freeze refused counts too, if the thaw came between the two answers. The rules accept no refusal for a freeze that has ended, and committing the earlier one would break the order, so only a withdrawal is left.

**Test.** `ClerksOrder.AThawOvertakesNoRefusal…` failed before the fix.
