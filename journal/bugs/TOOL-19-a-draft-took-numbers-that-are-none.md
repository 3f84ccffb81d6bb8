# TOOL-19: a draft of the genesis took numbers that are none

**Found by** the tester of the runbook, as a lead. It is another form of TOOL-5.

**How it showed.** `genesis draft` took `--opening-interval-days nan`, and read `--verifiers 0x2` as every validator. A ledger keeps both for good.

**Cause.** The parser's check of a range passes `nan`, and reads hexadecimal where the command then did not.

**Fix.** Every option that is a fraction now takes only a decimal number, as every count already did. `--verifiers` gets the check of counts.

**Test.** `bug_TOOL_19_*` failed before the fix.

That tester also read that `pledger status --gone NAME` never passes if a joiner has taken the leaver's name. That errs on the safe side, since the next step destroys a disk, and the runbook now asks for another name.

**The tester of the fix** tried fourteen more spellings, such as `010`, `+1`, `inf` and `1e400`. Each was read as a decimal or refused. No existing test changed.
