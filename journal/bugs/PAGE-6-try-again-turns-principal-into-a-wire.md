# PAGE-6: Try again turns a dated payback of principal into a wire

**Found by** the tester of the clients and their record, before release 0.6.

**How it showed.** A payback of 12,000.00 of principal with a value date was refused. A clerk pressed Try again and changed nothing. It was booked as 11,750.00, with 250.00 of fees and interest. The dialog does show the choice, but with the wrong answer already chosen.

**Cause.** A failed wire and a dated payback of principal read alike, as [BOOK-11](BOOK-11-a-failed-wire-reads-as-principal.md) says. `paybackFields` in `web/retry.js` takes both for a wire.

**Fix.** A failed wire now reads as one, so the dialog proposes what was entered.

**Test.** `bug_PAGE_6_*`.

**The tester of the fix** only read it, and saw no fault. The test lost only its mark.
