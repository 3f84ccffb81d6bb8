# ANSWER-42: a row that books a loan passes one that awaits approval

**Fixed. Found by** the tester of the clients.

**How it showed.** Two equal lines got the same rows, one as a file and one singly, and their loans differed. The shortest case is a file with a wire of 4,000.00 that awaits approval, and below it the acceptance of 500.00 that falls due before the old loan. The acceptance committed first, and the approved wire then repaid that new loan. A small payback also passed a held one, which changed how a later wire was split. An acceptance also passed a wire that only waited behind a held extension or cancellation. With no approvals, the two lines always agreed.

**Cause.** In the judge's `Run::Pass`, `park` notes a row in `bookings_left_` only if it has no outcome yet, and `move_cursor` keeps only the escrow of the blocked rows that it passes. So a held row holds up only what could change its outcome, and not what changes the loans that it books.

**Fix.** A parked request that books loans now holds a stake in its line's order, against its own lane (`booking_of`). The cursor carries that with the other stakes, so it holds however far down the file the later row is. Acceptances of an exporter's payments still pass each other, since they only open loans. Colleagues are not held up.

**Cost.** A file's paybacks, acceptances and corrections on a line wait for the approval of such a row above them. So does a stop that stands below one of those acceptances.

**Tests.** `bug_ANSWER_42_` in `tests/bugs/clerk_bugs_test.py` was expected to fail until the fix.
The judge's model has no loans, and so had *required* a small payback to pass a held one, as did `Scene.APaybackPassesAHeldOne…`. That contradicted the manual. The model now allows just that wait, and `check_order_of_bookings` fails any history in which such a row passes. The scene became `Scene.APaybackWaitsForAHeldOne…`, and the bug is planted as `book-past-a-parked-row`.

**The tester of the fix.** Twin lines agreed in eight rounds with approvals and rejections. A file of 3,000 paybacks behind a held wire or cancellation finished after a kill and a withdrawal or rejection. The fix caused [ANSWER-47](ANSWER-47-a-parked-acceptance-keeps-a-stopped-payment.md), and its cost to a stop let a colleague be told to wire, which is [ANSWER-48](ANSWER-48-a-stop-waits-behind-a-parked-acceptance.md).
Reversing the scene was right, since the manual has rows take effect one by one. The new scene also checks that an unrelated row still passes.
