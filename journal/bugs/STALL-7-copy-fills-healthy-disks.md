# STALL-7: one member's need for a copy filled both healthy disks

**Found by** the trial of wallet groups, with a store of 29 MB and 22 MB free on each healthy disk.

**How it showed.** Within seconds both disks were full, and no request was answered, even after the needy member was stopped.

**Cause.** A giver began a copy without looking at its free space, left the unfinished draft behind, and began again at every ask.

**Fix.** A giver makes a copy only if an eighth of the store and 16 MiB would still be free. It removes what is left of a copy after a failure and at each start, logs how much room it
needs, and waits ten seconds before it tries again.

**Not chosen.** Sending the live file while checkpoints are paused needs no room, but the write-ahead log would grow for as long as a slow link takes.

**Cost.** The needy member stays out, and `may_fail` stays 0, until one of the others has that room.

**Tests.** `GroupTest.NoCopyIsMadeWithoutRoomToSpareAndOneIsOnceThereIs` and `AStartRemovesWhatWasLeftOfACopy` failed before. The trial's script passes.
