# HOST-15: a link that is opened at a rehearsal stops the live host's backups

**Found by** the tester of the runbook.

**How it showed.** An operator rehearses a rebuild, and opens there a link that the live host had given out. Nobody confirms a restore, or invites, adds or removes a member, so [the manual](../../docs/operators/hosting.md#backups) says that the live host's backups are left alone.
The rehearsal takes the folder over, and the live host makes no more backups and raises `backup_failing`.

**Cause.** `BackupRound::go_round` ends a rehearsal at any change of the invitations or of the number of members. By the code, a saved recovery sheet, `host confirm` and `host revoke` therefore end it too.
A real successor must back up a firm that joins, so it may be the manual's list that is wrong.

**Fix.** The manual gave a wrong step, and now says that a rehearsal must let no firm join. The host was right to take the folder over, since a firm that joins a real successor must be backed up at once.
Refusing links until the operator has changed something would have kept the old sentence. It would also have turned invited firms away after a real loss, for a mistake that needs a live link at a trial machine and raises an alert.

**Test.** The tester's test required that no backups stop, which no host can give while it also backs that firm up. Its successor, `bug_HOST_15_*`, checks that looking at a link takes nothing over, and that joining gets a backup and raises the old host's alert.

**The tester of the fix** judges the new test right, and not turned round. The old one forbade a real successor to back up a firm that joins, and a host cannot tell a rehearsal from a loss. The new one still fails if a look at a link takes the folder over. The manual does promise less than the sentence that this release had first added, while 0.5 promised nothing about rehearsals.
