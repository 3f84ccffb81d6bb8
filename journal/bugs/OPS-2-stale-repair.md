# OPS-2: approvals ended long after the operator had asked

**Found by** the runbook trial.

**How it showed.** `end-approvals` on a stopped member left a file, which removed the approval amount whenever that member next ran, whatever the policy had become.

**Cause.** A repair had no end. The same held for `reset-admin`, and for a command that was killed or gave up.

**Fix.** A repair lapses with its command, which holds a lock on the file. On a stopped member both commands refuse. `admin.toml` is written only once the change is made.
Only `reset-admin --restored` outlasts its command, since a late one can only end credentials and ask for a confirmation.

**Tried.** Two designs were dropped on paper. An expiry date trusts three clocks. Binding the repair to the policy that it saw misses the case in which the policy stays as it is and the need has passed.

**Cost.** A member that is paused between reading the file and sending it still sends it when it wakes. A change that a leader had already can be made late too, which is [OPS-63](OPS-63-a-repair-made-after-its-command-failed.md).

**Tests.** `test_a_repair_lapses_with_its_command_and_is_made_once` failed before. It replaces `test_a_repair_on_a_stopped_member_is_made_once`, which expected the bug, and still checks that a repair which is sent twice is made once.
