# TOOL-13: a signature of a first draft blocks a recovery's majority

**Open.** Found by the tester of the runbook.

**How it shows.** Two of three banks sign a recovery act that is then given up, and another two sign the next draft. The runbook enacts `./*.recovery-signature`, and removes no file.
The command says that the first bank's old file "is forged, or is for another act", though a majority has signed. It works once that file is removed.

**Cause.** `enact_recovery` in `recovery_verb.cpp` fails at the first bad signature. [The fix of TOOL-9](TOOL-9-a-stale-signature-blocks-a-majority.md) covers only `govern enact`.

**Test.** `bug_TOOL_13_*` is expected to fail.
