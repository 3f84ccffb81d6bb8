# STORE-2, CORE-11 and CORE-16: a log that was written again in place

**Found by** the storage trial and the trial of the validators' core, each alone.

**How it showed.** The thin volumes under three validators, or a group's members, filled for a moment. All went on unaided, and after an orderly reboot all found their logs damaged.
Confirmed transactions were lost. In CORE-16, a block that could be read but not written kept a validator from starting.

**Cause.** The log and the index tried a failed write again in the same place, and each start wrote their ends again. On ext4 that does not save the bytes.

**Fix.** After a failure they go on in a new file. A start writes nothing in place, and reads from the disk. [The journal](../after-a-failed-sync.md) has the options and the cost.

**What failed.** At first a write that was refused for lack of room also ended the segment. That is needless, since the file is unharmed, and the test of a full disk caught the change.

**Tests.** The fake disk now ignores writes to sectors whose sync failed. `Log.AGroupThatIsWrittenAgainAfterAFailedSyncIsDurable`, `Log.ASegmentThatCanNoLongerBeWrittenIsLeftBehind` and
`ArchiveTest.AnIndexThatCanNoLongerBeWrittenIsReplaced` failed before the fix. The storage trial's script no longer shows the bug. The other trial's script can reject its own run,
since it expects a log to read the same before and after a reboot, and the failed frame beyond a segment's end now rightly vanishes.
