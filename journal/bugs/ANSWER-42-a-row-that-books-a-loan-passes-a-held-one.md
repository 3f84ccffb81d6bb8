# ANSWER-42: a row that books a loan passes one that awaits approval

**Open. Found by** the tester of the clients.

**How it showed.** Two equal lines got the same rows, one as a file and one singly, and their loans differed. The shortest case is a file with a wire of 4,000.00 that awaits approval, and below it the acceptance of 500.00 that falls due before the old loan. The acceptance committed first, and the approved wire then repaid that new loan. A small payback also passed a held one, which changed how a later wire was split. An acceptance also passed a wire that only waited behind a held extension or cancellation. With no approvals, the two lines always agreed.

**Cause.** In the judge's `Run::Pass`, `park` notes a row in `bookings_left_` only if it has no outcome yet, and `move_cursor` keeps only the escrow of the blocked rows that it passes. So a held row holds up only what could change its outcome, and not what changes the loans that it books.

**Test.** `bug_ANSWER_42_` in `tests/bugs/clerk_bugs_test.py` is expected to fail.
