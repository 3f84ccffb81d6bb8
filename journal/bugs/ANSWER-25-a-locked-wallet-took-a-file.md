# ANSWER-25: a locked wallet took a new file, and the command waited for ever

**Found by** a tester of the fixes, as a lead, and staged afterwards. Release 0.5 has it too, by its code. It has no row in the list of known bugs.

**How it showed.** A locked party's wallet refused a single draw with `locked`, but answered 202 to a file of draws. Its rows stayed pending, and `pledger import` never ended. The command also waited for ever if the lock came while a file was under way.

**Cause.** The desk checks the key, but a file is saved before its rows reach the desk, and that step took every error of the desk for one that passes.

**Fix.** A new file or a retry is refused with `locked` before it is saved. An earlier file still gets its answer. The command asks whether the party is locked once a file makes no progress, as it does for a single request, and then exits 3.

**Tests.** The two `bug_ANSWER_25_*` timed out before the fix.

**The tester of the fix** read that a replaced key ends the command as a lock does, and ran no other form. No existing test changed.
