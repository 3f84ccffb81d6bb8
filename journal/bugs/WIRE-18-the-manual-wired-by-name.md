# WIRE-18: the manual's program wired by the clerk's name

**Found by** the reader of the manual, who ran its steps on real processes.

**How it showed.** A program accepted a payment, and its clerk was removed and added again. The wallet then said "Do not wire it", but the step in `docs/invoice.md` still listed the payment to be wired.

**Cause.** The step chose events by `entered_by`. Since [MONEY-3](MONEY-3-a-removed-clerks-name.md) and [MONEY-5](MONEY-5-late-rows-of-a-removed-clerks-file.md), a name no longer says who wires, and events have no `wire`.

**Fix.** The step was wrong. It now asks after each committed acceptance, and wires only if `wire.by` is `you`.

**Cost.** One more call for each acceptance.

**Test.** None runs that page, which was played by hand before and after. `NamesakeTest` in `tests/api/wiring_test.py` has the wallet's answer.
