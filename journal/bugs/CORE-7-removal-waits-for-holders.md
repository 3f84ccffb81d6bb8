# CORE-7: the removal of a validator waits for holders of old history

**Found by** the ledger trial, whose script was lost, so this is the wait that fits its one-line report. The wait is kept, and the manual now describes it.

**How it shows.** With coded history, and some validators down or rebuilding, a removal stays at "4 of the new set hold all their shards, and 5 must", and the leaver goes on voting.
`ChangingValidators.TheVotersStayUntilEveryMajorityOfTheNewSetCouldRebuildHistory` stages this, and shows that the change ends once one holder is back.

**Why it is kept.** A leaver's disk is destroyed once the removal ends, and the leader cannot tell a validator that is down from one that has lost its disk. If it went on with fewer holders, losing a minority of the new set's disks could lose confirmed history.
Skipping the wait for a leaver that is down is no safer, since that one's shards may be the ones that are needed. The wait costs only time, and `pledger status` gives its reason.

**The fault** was in the manual, whose steps for a change left this condition out. The cost is that a validator with a stolen key keeps its vote until enough of the others are back or replaced.
