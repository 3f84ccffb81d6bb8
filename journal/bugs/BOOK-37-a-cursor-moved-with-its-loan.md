# BOOK-37: an extension between two pages hid loans

**Fixed.**

**How it showed.** A program read the open loans two at a time. A clerk extended the last loan of the first page, and the listing ended normally with two loans of six.

**Cause.** The cursor was a loan's id, and the next page began after that loan's present due date.

**Options.** Putting the due date in the cursor cures that case. But a loan that is extended then shows twice, and one whose extension is corrected to an earlier day is hidden. Listing by id would lose the order that clerks need. Answering every page as of the first would show a clerk old figures for as long as she stays on page two.

**Fix.** The cursor holds the last loan's place and the moment of the first page. Every page takes its loans and their order from the spells of that moment, which the book already keeps for past days, and shows their present figures. So a loan shows at most once, and is left out only if it no longer passes the query. Loans that were opened after the first page are not listed.

**The other lists.**

| List | Its cursor | Verdict |
| --- | --- | --- |
| Lines | An offset, in an order by name, limit or exposure | It had the same fault. `next_after` now holds the first page's position, and the log of lines gives the order there. `offset` stays for programs |
| Loans of any status | A line and an id | It failed with `not_found` if a correction between banks had removed that loan. It now needs only the payment |
| Payments, paybacks, history, the audit trail, members, a file's rows and a recovery's losses | An id or a number that never changes | Sound |
| Pending requests and approvals | A ticket, which an approval keeps | Sound |
| Imports | An id, in the order of first entry | Sound |

**Cost.** A page of lines now waits, as loans do, while a long correction is being booked.

**Tests.** `ReportPages.*`.
