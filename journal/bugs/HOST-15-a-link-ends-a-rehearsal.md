# HOST-15: a link that is opened at a rehearsal stops the live host's backups

**Open.** Found by the tester of the runbook.

**How it shows.** An operator rehearses a rebuild, and opens there a link that the live host had given out. Nobody confirms a restore, or invites, adds or removes a member, so [the manual](../../docs/operators/hosting.md#backups) says that the live host's backups are left alone.
The rehearsal takes the folder over, and the live host makes no more backups and raises `backup_failing`.

**Cause.** `BackupRound::go_round` ends a rehearsal at any change of the invitations or of the number of members. By the code, a saved recovery sheet, `host confirm` and `host revoke` therefore end it too.
A real successor must back up a firm that joins, so it may be the manual's list that is wrong.

**Test.** `bug_HOST_15_*` is expected to fail.
