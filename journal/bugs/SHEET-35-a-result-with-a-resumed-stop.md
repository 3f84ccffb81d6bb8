# SHEET-35: a result whose stop was resumed since is taken as a success

**Fixed.** The import counts the line as switched back and lists the row, and the command exits 2. The rest of this entry is from before that.

Nothing is entered twice.

**Found by** the trial of the record of requests.

**How it shows.** A bank imports a stop, saves the result, and resumes the line. Importing that result prints "1 of 1 committed" and exits 0, with the line open. The first file is refused, as the manual says.

**Cause.** `note_switch` passes over a row that is marked as entered, as a record of what once happened. Until [SHEET-30](SHEET-30-a-result-with-a-stop-was-refused.md) was fixed, such a result was refused for its zero.

**Why it stays.** No fix was built. The refusal that a plain file gets would tell the clerk to give the row a new reference, and so to stop the line again. The whole fix would take the file, list the row and exit 2.

**Test.** `LookalikeSwitch.AResultWhoseStopWasResumedSinceIsRefusedAsItsFileIs` is expected to fail.
