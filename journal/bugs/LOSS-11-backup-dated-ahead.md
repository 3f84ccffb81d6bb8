# LOSS-11: a backup dated by a wrong clock was restored in place of the newest

**Found by** the trial of the operator's tools.

**How it showed.** A clock was two days ahead for a moment. Ten backups later the runbook restored the one from that moment, and lost a clerk's removal, the approval amount and five requests.

**Cause.** The runbook and the pruning both go by name, and a name was whatever the clock said.

**Fix.** Once a new backup is whole, the wallet renames its own backups that are dated later to just before it, in their order. So the last name is the last one made.

**Not chosen.** Removing them would delete every good backup when it is the present clock that is wrong, and behind. Numbering backups would change the names that operators and their scripts know.

**Cost.** The name of a renamed backup is no longer the time at which it was made.

**Tests.** `BackupFolderTest.TheLastNameIsTheLastMadeThoughTheClockWasOnceAhead` fails without the fix. `KeepsTheNewestAndAlwaysTheOneJustMade` expected the later name to stay, which was the bug. It now expects the new name.
