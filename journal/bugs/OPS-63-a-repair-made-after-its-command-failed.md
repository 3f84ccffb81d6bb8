# OPS-63: a group made a repair after its command had failed

**Found by** the tester of the operator's tools.

**How it showed.** One member was down, and another's disk was full. `end-approvals` or `reset-admin` exited 1, and said that the member would not ask again. When the group was back, the approval amount was gone, or `admin` had credentials that were written nowhere.

**Cause.** Since [OPS-2](OPS-2-stale-repair.md) the member's file lapses with the command. An entry that the leader has put in its log does not, and commits once a second member can save it.

**Fixed in part.** The command now says that the change may still be made, and [the guide](../../docs/wallet-group.md#failures) says what to do then. The late change itself remains.

| Not chosen | Why |
| --- | --- |
| A second entry, which the waiting command confirms | That entry can be left in the leader's log in the same way. A command that stops waiting cannot know the outcome |
| An expiry that is checked when the entry is applied | Members would differ, or all would have to trust one clock |
| Write the new credentials beside `admin.toml` | It leaves a second file of secrets that may or may not be valid. Running the command again does as well |

**Tests.** In `tests/api/group_slips_test.py`, `test_a_repair_that_is_not_confirmed_is_not_said_to_be_dropped` failed before, and `test_a_repair_is_not_made_after_its_command_has_ended` is expected to fail.
The second makes a follower's writes fail by a limit on the size of files. It stages the fault again if an election or another entry came before the repair.
