# PAGE-3: an approver did not see all that she approved

**Found by** the tester of the page, in Chromium.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An extension or a cancellation showed only an id, and an acceptance no due date | The page showed the request, and not what it names | `subjects.js` reads the payment, loan or payback, for the list and the dialog |
| A wire, its conflict and its reversal showed only the principal | That is the ledger's amount | A payback is shown as all that was wired, with its parts |
| A cancellation had the acceptance's clerk and time | A payment's view read only the acceptance | `decided_by` and `decided_at` are the cancellation's |
| Loans could not be searched by id | Only references were looked up | The same field takes an id |

**Cost.** One or two calls for each such request in the approvals.

**Tests.** `tests/browser/whole_picture_test.py` and `bug_PAGE_3_*`.

**The tester of the fix** read the page's changes, and saw no fault, but did not drive a browser. An approver's role allows all that they read. The two changed patterns in `loans_page_test.py` now check the whole sum as well as the principal.
