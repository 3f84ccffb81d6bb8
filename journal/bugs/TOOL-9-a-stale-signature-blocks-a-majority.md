# TOOL-9: a signature of an earlier act blocks a majority

**Found by** the tester of the operator's tools, on release 0.5.

**How it showed.** The runbook enacts `./*.signature` and removes no file. The next act in that folder, signed by another two of three banks, was refused because of the third bank's old file.

**Cause.** The consortium's `governance.cpp` refuses an act if any signature is bad. The runbook's test removes the files, which hid this.

**Fix.** A bad signature is left out of the act if the sound ones are a majority. Otherwise it is named as before.

**Test.** `bug_TOOL_9_*` failed first.

**The tester of the fix** only read it. Each bank still counts once, and only by a sound signature. The test lost only its mark.
