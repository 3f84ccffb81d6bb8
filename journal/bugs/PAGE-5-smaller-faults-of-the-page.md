# PAGE-5: smaller faults of the page

**Found by** the tester of the page, in Chromium.

| How it showed | Fix |
| --- | --- |
| A due date that had long passed was taken with no word | Both sides are told, and the bank before it accepts |
| A loan that still owed its fee said Repaid, and left the list | It says what it owes, in a short list of its own. In one list with the open loans, a bank that never books interest would have seen little else |
| A refusal on a stopped line blamed the amount or the terms | It names the stop too |
| Lines said nothing of an outage, or of a mistyped year | It says both, and drops the figures of the other day |
| References that differ in their spaces looked alike | Spaces are shown as they are |
| A preview counted a draw that already stood | It does not |
| A file's answer wiped the next file's preview | It does not |
| "Retry corrected rows" stayed when no row could be tried | It goes, for files of up to 5,000 rows |
| A double click issued two tokens | The second click does nothing |
| A saved answer that skipped every row, or a remembered operation, could not be changed | Both ask afresh |
| A removed clerk's waiting draw was not flagged in the approvals | The lists of open requests have `clerk_removed`, and the page shows it |

**Not a fault.** Within one receipt, History can put a refusal after a repayment that was typed later. A request passes an earlier one only if neither changes the other's outcome, so that refusal is true at both places.
History has the order in which requests took effect, which every copy and every restore must share, and the ledger has no times of entry. Sorting by those would make the running balances false.

**Tests.** `tests/browser/whole_picture_test.py` and `bug_PAGE_5_*`. The one about the flag was expected to fail until it was fixed.

**The tester of the fix** read the page's changes, and sent bad queries to `/v1/unpaid-charges`, which got clear errors. The staged test lost only its mark.
