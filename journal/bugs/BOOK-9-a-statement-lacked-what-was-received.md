# BOOK-9: a borrower's disclosed statement lacked its rates and charges

**Found by** the tester of the guards.

**How it showed.** A statement that was called true and complete had none of the borrower's terms, interest, fees or extensions.

**Cause.** Only the member's own requests were written with their details. All of those come from the bank.

**Fix.** A received entry has its `details` too. Older statements must still check, so one that lacks the details of every received entry is true, and the check says what it lacks. One that lacks only some is false.

**Cost.** A reader on 0.5 calls a new statement with such details false.

**Tests.** `bug_BOOK_9_*` and `FullStatement.MayLackTheDetailsOfAllThatWasReceivedButNotOfSome`.

**The tester of the fix** had 0.6 check a borrower's statement from 0.5, which was true and said to lack details, and a bank's own with a refused wire and a passing one, which was true. The test lost only its mark.
