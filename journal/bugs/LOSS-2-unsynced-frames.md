# LOSS-2: a log built on a frame that was only in memory

**Found by** the trial of the libraries and Linux, on a real ext4 over a thin volume that filled.

**How it showed.** Three validators rightly said that they could not write their logs. They were stopped, given room and started, and committed
about 2,000 more draws. After a power cut all three called their logs damaged and erased them. 75 committed positions were gone, and the ledger never
committed again. A wallet group lost 100 requests in the same way.

**Cause.** Linux reports a failed sync once, and marks the pages clean. The restart read the failed frame from memory, and its sync succeeded with nothing
to write. Later frames then followed a hole on the disk, which is what damage looks like. Damage erased the whole log.

**Fix.** `Log::open` writes the last frame again and then syncs. By induction no earlier frame can be in doubt, since a frame follows only one that is durable.
The newest index of the archive had the same fault, and is written again too. Both are written in place, so a full disk still opens. A damaged log
is now renamed to `damaged-N-log-M`, and never erased. Groups use the same log, so they have both changes.

The other files were read for the same mistake. Runs, checkpoints, shards and small files are written to a new file that gets its name only after
its sync, and a failure starts a new file. Seals whose sync failed are never listed in an index.

**Not chosen.** Reading the last segment with `O_DIRECT` would drop the frame in place of saving it, but some file systems refuse that flag, and the fake disk could not show it.
A validator that has diverged still erases its seals, since a second copy of all history would fill its disk.

**Cost.** Each start writes one frame and at most 2.4 MB of index. A log that was set aside takes space until an operator removes it.

**Tests.** The fake disk now fails a sync as Linux does. `Log.ARestartAfterAFailedSyncBuildsOnNothingThatIsOnlyInMemory`,
`ArchiveTest.SealsThatAreDurableAtAStartOutlastAPowerCutDespiteAFailedSync` and `OrderLog.LosingAnySegmentMakesTheDiskBlankAndTheOthersAreSetAside` failed before the fix.

**What turned out wrong.** Writing the bytes again in place does not save them on ext4, and the fake disk said that it did.
[STORE-2](STORE-2-a-log-with-a-hole.md) replaces it.
