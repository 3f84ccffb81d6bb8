# PAGE-2: Try again did something other than it showed

**Found by** the tester of the page, in Chromium.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A refused draw-and-pay lost its due date | Its draw stood for the pair, and only the payment has details | `pair` has the payment's `details` |
| A mistyped value date was sent again unseen | The dialog showed only a due date, and sent every detail | It shows every detail, and both dates can be corrected |
| A repayment that the wallet had withdrawn offered Try again, and that spent other cash | Any failure could be tried again | The wallet's own requests cannot |
| "Nothing more is drawn", and then it drew | The page promised what is decided later, in the request's turn | The dialog states the rule, and History reads the entry again |

No reading before the click can make that last promise true, since a colleague can repay while the dialog is open.

**Cost.** None.

**Tests.** The last four in `tests/browser/undone_page_test.py`.
