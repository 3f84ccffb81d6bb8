# GROUP-9: a running member and `group replace` wrote one file at once

**Found by** CI, in `test_a_groups_blocks_can_be_run_again`, which runs `replace` twice in a row. Release 0.7 has the same code.

**How it showed.** The second `replace` failed with "cannot write group.member: its disk did not keep what was written", on a sound disk.

**Cause, from reading.** The running member read the first replacement from its file, and then saved that file again. Both writers use one draft's name, so the command read the member's draft back. In another order the member would have saved the first replacement over the second.

**Fix.** A member saves the file only if it knows more than the file does, which is when a peer has told it. It first takes in whatever the file has.

**What is left.** Two administrators who run `replace` at two members in the same moment can still meet in that draft. The command then fails, and can be run again.

**Test.** That test showed it once. No test forces the race.
