# TOOL-13: a signature of a first draft blocks a recovery's majority

**Found by** the tester of the runbook.

**How it showed.** Two of three banks sign a recovery act that is then given up, and another two sign the next draft. The runbook enacts `./*.recovery-signature`, and removes no file.
The command says that the first bank's old file "is forged, or is for another act", though a majority has signed. It works once that file is removed.

**Cause.** `enact_recovery` in `recovery_verb.cpp` fails at the first bad signature. [The fix of TOOL-9](TOOL-9-a-stale-signature-blocks-a-majority.md) covers only `govern enact`.

**Fix.** As for other acts, a bad signature is left out if the sound ones are a majority, and is named otherwise.

**Test.** `bug_TOOL_13_*` was expected to fail, and now passes.

**The tester of the fix** read the change, and found no fault. A file that cannot be read still stops the command. The test lost only its mark.
