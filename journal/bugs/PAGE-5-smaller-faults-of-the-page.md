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

**Left by 0.6, and [fixed since](../balances-by-receipt.md).** Within one receipt, History can show a refusal beside balances that would have allowed the request. We first took that for no fault, since a request passes an earlier one only if neither changes the other's outcome.
That holds between transactions. Within one, `Purse::job` may put all repayments or all draws first, so that it needs fewer notes, and History has that order.
With 43 million drawn, a clerk entered a repayment of 75 and then a draw of 50. History showed the draw, and then the repayment as "more than what is drawn" beside 93 million drawn.
Ten of 436 random requests near a limit stood at such a place. Every outcome was that of the order of entry.

[A fix](../keeping-refusals-in-place.patch) ruled out each order that belies a refusal, and left none among the 436. But at a full limit the longest wait passed 24 s where a test allows 10, and a file took 13.8 s where one allows 8.
Moving only the refusals cannot cure every case, since the balance that one lacked may occur at no place in the new order. A cure may need the order of entry in the transaction.

**Tests.** `tests/browser/whole_picture_test.py` and `bug_PAGE_5_*`. The one about the flag was expected to fail until it was fixed. `Choosing.NoRepaymentMovesAhead…` and `NoDrawMovesAhead…` were expected to fail in 0.6.

**The tester of the fix** read the page's changes, and sent bad queries to `/v1/unpaid-charges`, which got clear errors. The staged test lost only its mark.

**The tester of the fix** of the flag found its test stricter than before, and found what is left by replaying History.
