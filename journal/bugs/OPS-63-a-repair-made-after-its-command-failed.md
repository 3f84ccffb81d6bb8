# OPS-63: a group made a repair after its command had failed

**Found by** the trial of the operator's tools.

**How it showed.** One member was down, and another's disk was full. `end-approvals` or `reset-admin` exited 1, and said that the member would not ask again. When the group was back, the approval amount was gone, or `admin` had credentials that were written nowhere.

**Cause.** Since [OPS-2](OPS-2-stale-repair.md) the member's file lapses with the command. An entry that the leader has put in its log does not, and commits once a second member can save it.

**Fix.** The member first has the group save an empty repair, and sends the real one only if that commits and the command still waits. It notes on its disk that it is sending, and the command looks for that note after it has let go of its lock.
So exit 1 now means that nothing was changed or will be. A group can still fail between the two entries. No command can know the outcome then, so it exits 3 and says to run it again, as for any request with no answer.

| Not chosen | Why |
| --- | --- |
| An expiry that is checked when the entry is applied | Members would differ, or all would have to trust one clock |
| Write the new credentials beside `admin.toml` | It leaves a second file of secrets that may or may not be valid. Running the command again does as well |

**Tests.** In `tests/api/group_slips_test.py`, `test_a_repair_that_is_said_to_be_dropped_is_dropped` and `test_a_repair_is_not_made_after_its_command_has_ended` failed before.
The second makes a follower's writes fail by a limit on the size of files. It stages the fault again if an election or another entry came before the repair.
