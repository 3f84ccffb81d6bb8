# GUARD-12: an act too large, a post after a new key, and joiners that never came

**Found by** the trial of changes of keys and validators. All three are fixed.

**An admission of 1,000 banks hung.** Only the count was checked, and the relay's refusal of the act's size was retried for ever. Proposing, signing and enacting now refuse an act that would pass the limit
with every bank's signature. `Agenda.AnAdmissionThatNoActCouldHoldIsRefusedWhenItIsProposed` failed before.

**After a new key, a bank could not post its lapsed proposal again.** The new part went in the lowest free slot, and the old key's part in a higher one was read in its place. A post now overwrites the slots of the same
proposal first. `Agenda.ABankWithANewKeyCanPostItsLapsedProposalAgain` failed before.

**Joiners that never came could not be removed** if the set was to more than double. The least size of a set followed from the largest that was ever wanted, and not from the largest that voted. Every validator applies
that rule to committed acts, so releases that differed in it would disagree on who the validators are.

The rule for acts is therefore as it was. But a wallet now lets a removal through that the sets which voted would allow. If the last act is such a one, the leader orders a new command, which writes a `CallOff` in its place:
the same change, with the number that it is to be judged by. From there the usual updates drop the joiners. The audit works out for itself which call-off was due. A ledger that never needs one is byte for byte as before.

The leader waits until no member that it reaches speaks a version of messages before 4, and a majority of the voters speak that one. It does not wait for a member that is down, which could not be replaced before the joiners have gone.
A validator of 0.3 that comes back halts at the command or at the value, and asks for the upgrade, and so does an audit by 0.3. A call-off is only ever of the last act, so no later act is judged anew and no id changes.

These ways were not chosen:

- Count only the sets that voted, for every act. A validator of 0.3 gives that removal no effect, and goes on wanting the joiners. The ledger also does not record whether an act came before or after an update.
- A new kind of act, which validators refuse until all can read it. A validator of 0.3 has no such check, so it would order the act, and every one of its release would halt.
- A new ledger format. Every wallet of 0.3 would stop at the switch.
- Refuse an addition that could not be called off. It frees no ledger that is stuck, and takes away a growth in one act that works today.

**Cost.** The version of validators' messages is 4. After a call-off, validators cannot go back to 0.3. A wallet of 0.3 follows the updates as ever, but takes the joiners for wanted when it checks a later proposal about validators.

**Tests.** `Tripling.JoinersThatNeverCameCanBeRemovedHoweverManyTheyAre` was expected to fail, and now passes. `ChangingValidators.ATriplingIsCalledOffOnceNoMemberThatIsUpHasAnEarlierRelease` fails without the command. `no_shows_test.py` has real processes and the audit.
We also ran it once with a validator and a borrower's wallet of release 0.3. The removal waited while that validator was up, and the wallet went on drawing. The validator halted on its return, and caught up once it was upgraded.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). With no call-off ever due, `no_shows_test.py` waits in vain for the joiners to go.
