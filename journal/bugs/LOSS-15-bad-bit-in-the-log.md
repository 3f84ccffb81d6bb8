# LOSS-15: one bad bit in the write-ahead log dropped later requests in silence

**Found by** the trial of the libraries and Linux.

**How it showed.** After a kill and one flipped bit, 196 of 200 requests were gone, and the wallet said `ready`.

**Cause.** SQLite takes the first bad frame for the end of the log.

**Fix.** The log is read before SQLite sees it. A wallet syncs each commit before it writes the next, so a power cut can tear only the last. Two commits at or after a bad frame
therefore mean damage. For the last commit, the wallet leaves a note after each sync where the next frame will go, and a bad frame before a note is damage too.
The wallet logs it, checks the rest of the store, and counts as restored. It first moves `data.generation` far ahead, so that a crash at that moment cannot hide the loss.
If a checkpoint had already begun on that log, none of it is replayed, since a part would undo some pages and not others.

**What failed.** My first fix had only the rule of two commits, and missed damage in the last one. I had thought that this needed a second sync for each commit, but a note that is not synced outlasts a kill, and soon reaches the disk.

**Limits.** A power cut may take the note, or the damage may cover it. Damage in that last commit then looks just like a torn write, and passes in silence. A log that is cut short or removed leaves no sign either.
A member of a group does not sync each commit, so it may log the warning after a plain power cut. It gets the writes back from its group.

**Cost.** Each sync is followed by a write of 24 bytes, and each start after a crash reads the log once more.

**Tests.** `DatabaseFaults.ABadBitInTheLogIsReportedAsLostWrites` and `APartOfALogIsNotReplayedOverItsOwnCheckpoint` fail without the check, and `test_a_bad_bit_in_the_log_counts_as_a_restore` fails on 0.3.
`ATornLastCommitIsNotTakenForALoss` guards against false alarms.

**What turned out wrong.** Disks lose whole blocks, so damage to the end of the last commit nearly always covered the note too. [STORE-5](STORE-5-the-note-was-lost-with-its-commit.md) moves the note.
A file of its own has since replaced the note, which ends the limits above.
