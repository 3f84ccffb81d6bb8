# GUARD-12: an act too large, a post after a new key, and joiners that never came

**Found by** the tester of changes of keys and validators. The first two are fixed, and the third is open.

**An admission of 1,000 banks hung.** Only the count was checked, and the relay's refusal of the act's size was retried for ever. Proposing, signing and enacting now refuse an act that would pass the limit
with every bank's signature. `Agenda.AnAdmissionThatNoActCouldHoldIsRefusedWhenItIsProposed` failed before.

**After a new key, a bank could not post its lapsed proposal again.** The new part went in the lowest free slot, and the old key's part in a higher one was read in its place. A post now overwrites the slots of the same
proposal first. `Agenda.ABankWithANewKeyCanPostItsLapsedProposalAgain` failed before.

**Joiners that never came cannot be removed** if the set was to more than double. The least size of a set follows from the largest that was ever wanted, and not from the largest that voted. Every validator applies
that rule to committed acts, so releases that differed in it would disagree on who the validators are. A fix must apply only from a point that all agree on, and has not been tried.
