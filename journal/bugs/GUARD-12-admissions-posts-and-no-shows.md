# GUARD-12: an act too large, a post after a new key, and joiners that never came

**Found by** the tester of changes of keys and validators. The first two are fixed, and the third is open.

**An admission of 1,000 banks hung.** Only the count was checked, and the relay's refusal of the act's size was retried for ever. Proposing, signing and enacting now refuse an act that would pass the limit
with every bank's signature. `Agenda.AnAdmissionThatNoActCouldHoldIsRefusedWhenItIsProposed` failed before.

**After a new key, a bank could not post its lapsed proposal again.** The new part went in the lowest free slot, and the old key's part in a higher one was read in its place. A post now overwrites the slots of the same
proposal first. `Agenda.ABankWithANewKeyCanPostItsLapsedProposalAgain` failed before.

**Joiners that never came cannot be removed** if the set was to more than double. The least size of a set follows from the largest that was ever wanted, and not from the largest that voted. Every validator applies
that rule to committed acts, so releases that differed in it would disagree on who the validators are.
These ways were worked out, and none is safe in this release:

- Count only the sets that voted. A validator of 0.3 gives that removal no effect. Once a majority of 0.4 has dropped the joiners, a leader of 0.3 still wants them, and an audit by 0.3 rejects the update.
  The ledger also does not record whether an act came before or after an update, so a reader could not tell later which sets had voted when the act was judged.
- Apply that rule from a new ledger format, which starts only when every validator can write it. That is the sound fix, but every wallet of 0.3 stops at the switch.
- Refuse an addition that could not be called off. It frees no ledger that is stuck, and takes away a growth in one act that works today.

The way out is to remove all but as many joiners as the refusal asks for, and to bring real validators for those. `Validators.JoinersThatNeverCameCanBeRemovedHoweverManyTheyAre` is expected to fail.
