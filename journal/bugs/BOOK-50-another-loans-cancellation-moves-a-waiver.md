# BOOK-50: another loan's cancellation moves a waiver

**Open. Found by** [the outside check](../outside-check-of-0.7.md), on real processes of 755336b8. No release has it.

**How it shows.** A bank waived 402.20 of one loan. Later it cancelled other acceptances on that line, and reversed some wires. In the end the loan that it had named showed no waiver, and another showed `principal_waived` 402.20. Both sides agreed, and the line's total was right.

**Cause.** A correction books the line's paybacks again. Those of a cancelled loan move to the next loan that is due, and can settle it before its waiver has its turn. A waiver is a payback too, so it then moves on to a loan that the bank has never forgiven.
The fix of BOOK-45 refuses only the cancellation of the loan that has the waiver.

**What a fix needs.** When a line is booked again, a waiver should keep its loan, and the wires should move around it. Or else any correction that would move a waiver is refused.
