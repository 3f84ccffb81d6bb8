# PEER-11: one witness names the last term, and the recovered ledger never commits

**Found by** the tester of the core and its readers, before release 0.6.

**How it showed.** As in [PEER-10](PEER-10-one-witness-moves-the-ledgers-time.md), one of three survivors added one entry to its true log. Its date was right, and its term was the largest number of 64 bits. The act was drafted, signed and installed with no warning. All three validators then stayed `recovering` in term 0, and nothing committed in 30 s. Neither the status nor a log named a cause. A second recovery without the liar committed. With the true log, the first did.

**Cause.** The drafter keeps an entry of any term that one witness alone holds, so the act's last seal is closed in that term. The terms of the new epoch follow from it, in `point_of_first_seals`, and wrap round to 0, which is below the terms in the ledger.

**Fix.** Among [the checks of a witness's log](PEER-10-one-witness-moves-the-ledgers-time.md), its terms may not fall, or be more than 2^32 after the last seal's. A smaller false term does no harm, and 10,000 epochs cannot use up the numbers. Asking for the term's signed votes would refuse sound logs, since a term that came with a fetched seal has none.

**Tests.** `AFalseWitness.CannotLeaveTheNewEpochWithoutTerms` was seen to fail without the fix. `bug_PEER_11_*` now requires the refusal, and recovers without the liar.

**The tester of the fix** read it, and ran the sound logs of [PEER-10](PEER-10-one-witness-moves-the-ledgers-time.md). Its test now waits up to 120 s for a commit where it waited 30 s for the failure, and also requires the refusal.
