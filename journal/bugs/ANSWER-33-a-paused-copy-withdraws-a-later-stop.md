# ANSWER-33: a copy that had been paused withdrew a later stop

**Found by** the tester of the fix of [ANSWER-20](ANSWER-20-a-fast-copy-undoes-a-later-stop.md). No release has it.

**How it showed.** One copy of a bank's wallet resumed a line while a second copy's machine was paused. The second woke without its relay, and a clerk entered a stop there. Once the relay was back the stop ended as `withdrawn`, and the line stayed open. On the real programs the pause was made by moving every calendar on by a minute. Without that, the stop committed.

**Cause.** A wallet cannot tell a pause from a calendar that was set ahead, and [`LedgerClock`](../ledger-clock.md) guesses by the steady clock until a seal decides. So the stop was dated too early by the length of the pause, and the resumption counted as later.

**Fix.** A stop that is entered or approved in that doubt counts as entered at the later of the two possible times (`Uploads::on_entered`). That time is saved.

**Cost.** If the calendar was in fact set ahead, that stop can prevail over another copy's later resumption, and the line stays stopped.

**What is left.** A resumption or terms in that doubt keep the earlier time, since the later one would let them undo a stop. So another copy's stop or terms from during the pause withdraw them, and the clerk must enter them again.
Dating them once the doubt has ended would be exact, but the other copy's stamp is read before that, and would have to be kept until then. That was not tried.

**Tests.** `PausedCopy.KeepsALaterStop*` failed before the fix. `PausedCopy.KeepsALaterResumption` is expected to fail.

**The tester of the repair** read it, and ran the finder's case once on the real programs. The stop committed. No new case was tried.

**Release 0.7.** [Positions now decide](../copies-without-clocks.md), and no clock is read. `PausedCopy.*` and `Scene.ACopyThatCannotCatchUp…` test that.
