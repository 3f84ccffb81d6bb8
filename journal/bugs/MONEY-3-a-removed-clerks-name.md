# MONEY-3: a new clerk with a removed clerk's name was told to wire

**Found by** the trial of the fixes of who wires, on real processes.

**How it showed.** A clerk accepted a payment and was removed. A new clerk of the same name was told "You accepted it, so you wire 100.00", and the command exited 0.

**Cause.** `who_wires` compared names alone.

**Fix.** An acceptance is not the caller's if the audit trail has a removal of that name since it was entered. Its `wire.by` is then `another` for everyone, and the message sends them to an administrator, since its clerk may have left before it committed.
The trail has release 0.3's removals too. An entry of history has only the time of its seal, so for such a name the request's own time is looked up.

**Not chosen.** Never giving a name out again would break programs that remove a clerk and add it back. The time at which each clerk was added would leave every new clerk at the mercy of a clock that steps back.

**Cost.** A start reads the audit trail. A clerk who is removed and added again must ask an administrator about earlier acceptances. The rule knows no removal that release 0.2 made.
It first went by the wallet's clock, which was [REC-51](REC-51-who-wires-by-a-wrong-clock.md).

**Tests.** `NamesakeTest` in `tests/api/wiring_test.py` failed before the fix, and covers commands, files and a restart. `Wiring.ANamesakeIsNotToldToWireWhatCommitsAfterItsClerkWasRemoved` covers the history, which the page reads.
