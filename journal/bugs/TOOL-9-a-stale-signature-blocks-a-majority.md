# TOOL-9: a signature of an earlier act blocks a majority

**Open. Found by** the tester of the operator's tools, on release 0.5.

**How it showed.** The runbook enacts `./*.signature` and removes no file. The next act in that folder, signed by another two of three banks, was refused because of the third bank's old file.

**Cause.** The consortium's `governance.cpp` refuses an act if any signature is bad. The runbook's test removes the files, which hid this.

**Fix to try.** Pass over such a file with a warning if the rest are a majority.

**Test.** `bug_TOOL_9_*` in `tests/bugs`, which is expected to fail.
