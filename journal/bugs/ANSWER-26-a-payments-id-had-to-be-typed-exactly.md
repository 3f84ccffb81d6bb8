# ANSWER-26: a payment's id had to be typed exactly

**Found by** the trial of the record of requests for 0.4, as [REC-53](REC-53-two-answers-that-are-kept.md), which was kept by design. It belongs to row CHECK-5.

**How it showed.** The manual says that a leading apostrophe and the kind of dash make no difference to a reference. An acceptance with either got `bad_ref`, and in a file the message blamed the counterparty.

**Cause.** The desk makes a reference plain, but a payment's id is looked up before that.

**Fix.** `respell_id` is applied wherever a clerk gives an id: as a reference, in a list of answers, in a file and as a `loan`.

**Test.** `bug_ANSWER_26_*` failed before the fix.

**The tester of the fix** typed an id in two ways in one call and in one file, and both were refused as repeats. Repeats, receipts and results found the same request. In an address such as `/v1/payments/ID` an id must still be exact. No existing test changed.
