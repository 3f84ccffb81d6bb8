# OPS-60: a second `group form` ignored its arguments

**Found by** the trial of the fix of [OPS-54](OPS-54-three-slips-in-forming-and-replacing.md), which caused the first two rows.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With `--host` and a company's certificate in a read-only folder, `form` failed for good, and the wallet would not start | The certificates are written only after the wallet has become a member | It refuses before it changes anything |
| After an interruption, a run with other `--members`, `--into` or `--host` exited 0, and named folders that did not exist | It finished the first run's work, whatever it was given | `data/group.forming` holds the addresses, folders and hosts, and a run with others is refused |
| After a kill or a disk error in its last moments, the second run said that the wallet was a member already | The first run had finished, but the runbook said only to run the block again | The runbook gives the remaining steps |

**Not chosen.** `form` could exit 0 on any member. The block would then remove the members' folders from the safe when it is pasted twice.

**Cost.** An interrupted `form` can be finished only with its first arguments.

**What that left.** The trial of this fix showed three rarer forms. If the members' folders are removed between the two runs, the second exits 0 and names them.
If the certificate is a mounted file, or `admin.toml` is in a read-only folder, `form` fails after the wallet has become a member, and the wallet does not start until that file can be replaced.

**The second fix.** A second run no longer finishes the first one's work. A member that is still forming has never started, so its group never served, and the run begins afresh with new folders.
Before it changes anything, `form` replaces each file that it will need to by itself, which fails wherever the real write would.
Forming by calls to the leader, with empty members that join by a token, would have ended this too. It needs new steps in the runbook and a new way in for members, where this took thirty lines, so it was not built.

**Tests.** `test_a_form_whose_folders_are_gone_is_not_called_finished` and `test_so_is_a_certificate_or_a_login_that_is_a_mounted_file` failed until the second fix. `test_a_certificate_that_cannot_be_replaced_is_refused_before_the_forming` and `test_a_form_that_ended_among_the_certificates_is_finished` fail without the fix. The trial's scripts for the first two rows pass. The script for another `--host` now gets the refusal, and so cannot go on to start its group.
