# BOOK-13: a late payback's repeat is a conflict without its value date

**Found by** the tester of the clients and their record, before release 0.6.

**How it showed.** A payback of principal with a value date passed over a newer loan, so the wallet named a loan for it. The same request without its value date got 409 `conflict`. The manual says that a repeat may leave out the value date, and it may where no loan was named.

**Cause.** `is_backdated` in `wire.cpp` takes only the value date out of the committed details, and leaves the loan that the wallet added.

**Fix.** The comparison leaves out what the wallet may have added: the loan, if the call names none, and what the payback passes over.

**Test.** `bug_BOOK_13_*`.

**The tester of the fix** only read it, and saw no fault. The test lost only its mark.
