# TOOL-18: the status blamed the validators for a slow name server

**Found by** the trial of the path between wallets and validators for 0.4, as what was left of [STALL-6](STALL-6-slow-name-servers.md). It belongs to row CHECK-5.

**How it showed.** With the first of two name servers down, every lookup takes five seconds. `pledger status` then said that a sound cluster cannot commit, and that none of its validators answers.

**Cause.** A validator has two seconds to answer, and a command has no earlier address for a name. The draft of a recovery was tried in the same way, and waits long enough.

**Fix.** The command first waits for the lookups, all at once and for up to twelve seconds.

**Cost.** A name that no server answers delays the first status by that much. With `--wait`, later rounds do not wait for it again.

**Test.** `bug_TOOL_18_*` failed before the fix.

**The tester of the fix** read the change, and found no fault. No existing test changed.
