# WIRE-14: a rejection got 409 and had rejected some, and approvals failed for some spellings

**Found by** the trials of the clients' record and of the service.

**How it showed.** Another copy got one of two requests through, and their rejection got 409 though the second was rejected for good. A reference with an en dash or a leading apostrophe could not be approved.

**Cause.** One overtaken request made the whole answer an error. Approvals passed on the reference as it was typed, and the desk looked for it exactly.

**Fix.** The answer lists the requests for which it came too late under `not_rejected`, and is an error only if that is all of them. Decisions find every request first, and pass on the wallet's own spelling.

**Not chosen.** All or none is impossible, since the ledger decides each request.

**Cost.** A program that rejects several requests at once must read `not_rejected`.

**Tests.** `Approval.ARejectionThatIsTooLateForOneAnswersForEach` and `Approval.ADecisionTakesAnySpellingOfTheReference`. The record trial's script takes any answer but 409 for a race that it lost, so it now ends unstaged, and prints the list.

**Seen to fail** at the [second reading](TEST-3-second-reading.md#tests-that-were-seen-to-fail-only-later). Each test fails without its half of the fix.
