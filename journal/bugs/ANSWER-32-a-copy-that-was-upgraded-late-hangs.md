# ANSWER-32: a copy that was upgraded after another could not stop a line or accept a payment

**Found by** the tester of the fix of [ANSWER-15](ANSWER-15-another-copys-resumption-undoes-a-stop.md). No release has it.

**How it showed.** One copy of a bank's wallet was upgraded. It stopped and resumed a line, and accepted a payment on it, while a second copy still ran 0.5. Once that was upgraded too, its stop and its acceptance on that line stayed pending, with nothing in the log. Its grants committed. If it was upgraded first, all committed.

**Cause.** Release 0.5 takes a stamp or a serial for a withdrawn request, and saves it as one. After the upgrade the copy had read past them, so it began both series at 0, and the ledger had those keys already. Only the other copy's next stamp or serial on that line would have freed it.

**Fix.** The first time that a running wallet needs one of a line's numbers, it skips those that its store has as requests (`upgrade/old_numbers.h`). That is one look-up for a store that has none.

**Cost.** Those requests stay in that copy's history, as rejected `return-release` entries. A stamp's shows its time as a huge amount, which moves nothing.

**Tests.** `LateUpgrade.*` failed before the fix. So did the run with the real 0.5, which passes now.

**The tester of the repair** ran the finder's case with the real 0.5. A second run then had both copies stop, resume and accept in turn, with two restarts of the late one. Everything committed, and the copies agreed on the line.
