# BOOK-12: a wire is taken for the repeat of a payback of principal

**Found by** the tester of the clients and their record, before release 0.6.

**How it showed.** A clerk entered 4,000.00 as principal, and it awaited approval. The same reference with `wired` got 202, and later 200 `committed`, and a `pay-wired` row was `committed` too. The loan's fee and interest of 200.00 were not paid. Other details are to get 409 `conflict`, as they do if the wire comes first.

**Cause.** `may_be_completed_as` in `wire.cpp` turns any payback that holds the reference into a wire before it compares, even one that is still open and so is known to be none.

**Fix.** A wire that has been split always has a charge, a value date or the sign that it passes over credits. A payback with none of those is no wire, so the wire gets `conflict`. Under a respelt reference it is still a lookalike.

**Left.** A payback of principal with a value date is byte for byte a wire that paid no charge, as 0.5 wrote those, open or committed. A wire must repeat those. Marking every new wire would hide the loan that it names from a borrower on 0.5.

**Test.** `bug_BOOK_12_*`, and `Wires.OneIsNoRepeatOfAPaybackOfPrincipal`, whose last line marks what is left.

**The tester of the fix** repeated wires and tried them again at two copies and across the upgrade, and found nothing new. The staged test lost only its mark.
