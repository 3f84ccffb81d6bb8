# REPLAY-2: one lost request stopped all of a member's requests

**Found by** the tester of the record of requests, and by the tester of readers.

**How it showed.** After a recovery, every request of a member stayed `pending`, even a stop, and a restart did not help. In one case the recovery had lost a refusal for a freeze that had since ended. In the other it had lost a payback whose shares filled its scan row.

**Cause.** New requests wait for the replay's wave, and a wave had no way out but a seal. The ledger takes the outcome `frozen` or `suspended` only while it is true, so the first transaction could not be proved. The payback had grown with its loans' new ids, so no batch took it.

**The fix.**

- The judge withdraws a request whose ruled bar has ended, wherever the ruling came from. While the bar stands, the verdict has a stake in it, so a thaw in mid-flight has it judged again.
- The payback goes in an attachment, as [REPLAY-1](REPLAY-1-commits-came-back-as-refusals.md) tells.
- Whatever the cause, a wave for which its contract has no transaction under way is taken back after about four seconds. Its first step rests for 10 to 60 seconds, in which other requests go on. When patience has ended, it is dropped and listed.
- A lost stop passes the grants that wait on its line.

**Cost.** While a step keeps stalling, new requests are held for about four seconds in each minute.

**Tests.** `ARefusalWhoseBarHasEndedIsWithdrawnAndHoldsNothing`, `SoDoesOneWhoseSharesFilledItsRow` and `AFreezeBetweenADrawsTrialAndItsCommitOnlyDelaysIt` in `tests/recoveries/lost_acts_test.cpp`.

**What is still open** shows in `OpenBugOfRecoveries.ALostStopDoesNotWaitBehindALostAcceptance`, which is expected to fail.
