# ANSWER-71: a request looked like itself

**Open. Found by** [the outside check](../outside-check-of-0.7.md). Nothing is entered wrongly, and no release had it.

**How it shows.** `INV-3` is refused, and the wallet is then restored. A clerk tries it again as `'INV-3`, with the apostrophe that a spreadsheet adds. She gets 409 `lookalike`, which says that this may repeat `INV-3`. A second copy of the wallet answers the same.

**Cause.** `lookalikes_of` leaves out the reference as it was typed, but not the plain form under which the wallet knows that request. For the wallet's own requests a later rule hides this, since their clerk has had the question already.
