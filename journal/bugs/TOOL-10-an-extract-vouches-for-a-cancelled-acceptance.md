# TOOL-10: `check-extract` rules out a return that has happened

**Found by** the tester of the operator's tools, on release 0.5.

**How it showed.** An extract ended between an acceptance and its cancellation. Its check said that the payment "may have been returned, unless an acceptance names its id", though the borrower had its cash back.

**Cause.** That sentence in `disclose_verb.cpp` takes an acceptance to be final.

**Fix.** The check says that an acceptance may have been cancelled, or a payback reversed, in a transaction that the extract leaves out. An extract is its maker's choice of transactions, so it can show no more.

**Test.** `bug_TOOL_10_*` failed first.

**The tester of the fix** only read it. The check claims less than it did, since the old claim was false, and its test is stricter.
