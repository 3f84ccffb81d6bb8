# ANSWER-71: a request looked like itself

**Fixed. Found by** [the outside check](../outside-check-of-0.7.md). Nothing was entered wrongly, and no release had it.

**How it showed.** `INV-3` is refused, and the wallet is then restored. A clerk tries it again as `'INV-3`, with the apostrophe that a spreadsheet adds. She gets 409 `lookalike`, which says that this may repeat `INV-3`. A second copy of the wallet answers the same.

**Cause.** `lookalikes_of` left out the reference as it was typed, but not the plain form under which the wallet knows that request. For the wallet's own requests a later rule hid this, since their clerk has had the question already.

**Fix.** It leaves out both.

**Test.** `TypedAgain.ButAnotherCopysFailureIsNoLookalikeOfItself`, which got 409 before the fix.
