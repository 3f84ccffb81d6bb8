# OPS-7: `group replace` shut out a member that was running

**Found by** the runbook trial.

**How it showed.** With one member dead, a wrong number shut out a second and stopped the group. `go-alone` likewise split a group whose other two members were serving.

**Cause.** Neither command looked.

**Fix.** Both ask `/groupz` of the members that they give up, and refuse if one answers. [OPS-1](OPS-1-empty-arguments.md) covers an empty `$MEMBER`.

**Cost.** Three seconds for each member that is silent. One that is only cut off cannot be told from a dead one.

**Tests.** `test_a_member_that_runs_is_neither_replaced_nor_left` failed before.
