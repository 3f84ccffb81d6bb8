# TOOL-3: a bar missed a name, and a locked bank kept its vote

**Found by** the testers of guards and of the known issues.

**How it showed.** A relay served, and the office renewed, a barred member whose name ended in a space, or whose list began with a byte-order mark. A bank that was locked as the last voter kept a veto once another bank voted again.

**Cause.** Names were compared byte for byte. Only the act of a lock took a vote away, and it cannot take the last one.

**Fix.** Bars compare names as a person reads them, in `visible_name`. Such names are still issued, since Persian needs an invisible joiner.
An act that gives any bank a vote now ends that of a locked last voter. That adds a step to the act, and wallets build each act again to check it, so they also accept the act without that step, as 0.5 made it. On such a ledger a second `lock` ends the vote.

**Cost.** A wallet of 0.5 stops with `bad_act` at either act. Both need every bank to have been locked first.

**What is left.** Under `pledge/1` a replaced key still shows guessed references. [GUARD-6](GUARD-6-what-a-replaced-key-shows.md) shows that no wallet can cure that, and has the attempt to move to `pledge/2` that failed.

**Tests.** The two `bug_TOOL_3_*` tests and `MemberKeys.TheLastVoterLosesItsLockedVoteOnceAnotherBankHasOne` failed first. Two of the row's three scripts pass. A test of `FirstPledging` is expected to fail, for what is left.

**The tester of the fix** found that a real relay's bar still missed a name whose accent was a character of its own. `visible_name` now composes accents, and also drops all that Unicode says to ignore, such as variation selectors. The test of the bar has both beside its earlier cases, and failed first. The acts about locked votes were only read, and the fix loosened no test.
