# PAGE-9: an approved wire reads "Too late"

**Fixed. Found by** the tester of the clients.

**How it showed.** In Chromium, an approver approved a wire, and it committed. Under "Approved by you" the page showed it as a failure: "Too late. Another request used this reference first." A clerk might book it again under a new reference. A payback of principal was shown as committed.

**Cause.** `settle` in `web/outcomes.js` compares the content of the held request with that of its entry in the history. The first has the whole sum and `wired`, and the second has the parts and a value date.

**Fix.** A wire, or a payback with a value date, is known again by its counterparty and its whole sum. The row then shows the details that the history has.

**Test.** `bug_PAGE_9_` in `tests/bugs/clerk_bugs_test.py` failed before.

**The tester of the fix** approved 15 requests in Chromium: wires with and without a date or an invoice, paybacks with interest, a loan or a date, acceptances, terms, an extension and the three corrections. The 14 that committed read so, and an excessive wire read as refused. The commit only took the mark off its test, and no promise became weaker.
