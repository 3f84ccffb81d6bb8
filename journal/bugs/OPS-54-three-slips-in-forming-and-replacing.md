# OPS-54: `group form` could not always be run again, and `group replace` passed on a replaced member

**Found by** the trial of the operator's tools. The second part is what [LOSS-18](LOSS-18-interrupted-group-commands.md) had left.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The runbook's block that forms a group failed twice, and left the wallet stopped | The safe still held the folder of an earlier group's successor, so `mv` refused | Once `form` has succeeded, the block removes such folders |
| A `form` that was killed at one of its last six renames refused a second run. At the last three it had changed a lone wallet's `authority.pem` | It could not tell its own folders from others, and it wrote the certificates before the wallet became a member | It first saves the new group's id and certificates in `data/group.forming`. A second run removes only folders of that group. The certificates are written after the wallet has become a member. Until they are, it refuses to start, and a second run finishes them |
| `replace` exited 0 on the stopped folder of a member that had itself been replaced, and the new member never joined | The successor answered at that address, so the command did not ask whether its own folder was in use | It always asks |

**Not chosen.** The block could remove the two folders itself, but that helps nobody who runs the command by hand, and leaves the certificates mixed.

**The second fix.** `replace` still passed on a replaced member that had been started again, if its address led to the successor. It now asks all three addresses for their rosters, and refuses if a newer one gives its own seat to another key.

**Cost.** A `form` that fails among its last four writes must be run again before the wallet starts.

**Tests.** These failed before: `test_a_new_group_is_formed_though_the_safe_has_a_folder_of_the_last`, `test_a_form_that_ended_between_the_two_folders_can_be_run_again`, `test_a_form_that_ended_among_the_certificates_is_finished` and
`test_a_replaced_members_folder_does_not_pass_for_its_successor`. The trial's script kills `form` at each of its 38 renames, and the block then succeeds every time.
`test_a_replaced_member_that_runs_again_does_not_pass_for_its_successor` failed until the second fix.
