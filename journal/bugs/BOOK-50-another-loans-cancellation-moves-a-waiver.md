# BOOK-50: another loan's cancellation moves a waiver

**Fixed. Found by** [the outside check](../outside-check-of-0.7.md), on real processes of 755336b8. No release has it.

**How it shows.** A bank waived 402.20 of one loan. Later it cancelled other acceptances on that line, and reversed some wires. In the end the loan that it had named showed no waiver, and another showed `principal_waived` 402.20. Both sides agreed, and the line's total was right.

**Cause.** A correction books the line's paybacks again. Those of a cancelled loan move to the next loan that is due, and can settle it before its waiver has its turn. A waiver is a payback too, so it then moves on to a loan that the bank has never forgiven.
The fix of BOOK-45 refuses only the cancellation of the loan that has the waiver.

**Options.**

| Option | Verdict |
| --- | --- |
| Refuse any correction that would move a waiver | A reversal can move waived interest too, and the wallet's own corrections cannot be refused |
| Leave waivers in place while the line is turned back, so that earlier wires see them | A wire can then find no loan although the line is above zero. Reversing the waiver would also have to book earlier wires again |
| **Book the waiver in its turn on its own loans, and move the money that is in its way** | Chosen. Each step still depends only on earlier ones, and the loans add up after each |

**Fix.** A correction gives a waiver the loans and the parts that it first had (`LoanBook::waive_again`). If a loan then lacks the principal, the latest money on it gives way, and goes to the next loans by the waterfall.
That money moves on the waiver's value date, or on its own if that is later, so that no loan is overpaid on any day. Both loans show it as an instalment that is `moved`. Waived interest and fees move no cash, so they simply stay, and lapse as far as money has paid them.
Both sides book by this rule, so it had to be settled before format 4 froze.

**Tests.** `Servicing.AWaiverKeepsItsLoanWhenACorrectionMovesAWireThere` and `MoneyThatGivesWayToAWaiver…`. The loans' model had the same fault, which is why no sweep found it. It now keeps each waiver's shares for good, and works the moves out day by day.
