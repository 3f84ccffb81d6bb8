# BOOK-12: a wire is taken for the repeat of a payback of principal

**Open. Found by** the tester of the clients and their record, before release 0.6.

**How it showed.** A clerk entered 4,000.00 as principal, and it awaited approval. The same reference with `wired` got 202, and later 200 `committed`, and a `pay-wired` row was `committed` too. The loan's fee and interest of 200.00 were not paid. Other details are to get 409 `conflict`, as they do if the wire comes first.

**Cause.** `may_be_completed_as` in `wire.cpp` turns any payback that holds the reference into a wire before it compares, even one that is still open and so is known to be none.

**Fix to try.** Compare an open payback as it was entered. A committed one with no value date was seldom a wire.

**Test.** `bug_BOOK_12_*` in `tests/bugs`, which is expected to fail.
