# GUARD-13: the pace of a rebuild shows roughly how much a member has to save (open)

**Found by** reading the journal against docs/privacy.md.

**How it shows.** A wallet that is being rebuilt stops applying seals while 2 MiB is unsaved, and reads only 64,000 rows ahead. So a relay sees it slow down over the stretches where its member was busy. It does not see which seals or rows are the member's.

**Why it is open.** We weighed three ways, and built none of them.

| Way | Why not |
| --- | --- |
| Do not wait for the disk, as in 0.2 | The unsaved history then grows without bound, which is [why the wait came](../long-work.md#memory). The time to apply rows would still show |
| Fetch at one pace for everybody | It must suit a member that owns every row on the slowest disk, so every rebuild would take that long |
| Fetch at the link's pace into a file, and apply from that | This is the sound one. It needs disk space for the whole feed, and the stream of detail files must no longer be driven by the scanner's queue. That is a new design of the code on which privacy rests, and too large for the time that was left |

**Test.** `RebuildPrivacy.ItsPaceDoesNotDependOnHowMuchTheMemberHasToSave` is expected to fail.
