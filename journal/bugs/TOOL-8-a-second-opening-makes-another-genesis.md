# TOOL-8: running `genesis open` twice gives two geneses under one charter

**Found by** the tester of the operator's tools, on release 0.5.

**How it showed.** A bank opened one share twice, and the two files gave different geneses with no warning. Founders who compare the first seal do notice. A validator with the other genesis passed `validator check` and `init`, halted, and pointed to a remedy that does not help. Nothing was lost.

**Cause.** An opening is random, and `hold_to_one_share` keeps only the share.

**Fix.** The bank's folder of keys keeps its first opening of each draft, and a later run writes that one again.

**Test.** `bug_TOOL_8_*` failed first.

**The tester of the fix** only read it. The opening is kept in one folder of keys, so another copy of that folder would make its own. The test lost only its mark.
