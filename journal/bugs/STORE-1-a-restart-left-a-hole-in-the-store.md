# STORE-1 and CORE-12: the restart after a failed sync left a hole in a wallet's store

**Found by** the storage trial and the trial of the validators' core, each alone, on ext4 over a thin volume.

**How it showed.** A checkpoint's sync failed. The wallet was restarted with room, as it asks, and took more requests. After an orderly reboot its store was damaged.

**Cause.** The fix of LOSS-3 checkpointed again over the same cached pages, which ext4 never marked as written, and then emptied the log, which had the only good copy.

**Fix.** Opening a store drops the cached pages of both files first. [The journal](../after-a-failed-sync.md) has the options and the cost.

**Tests.** The fake volume now ignores writes to such blocks until `posix_fadvise` is called. `DatabaseFaults.ARestartAfterAFailedCheckpointLeavesNoHoleInTheStore` failed before the fix. Its first draft passed,
because the log ran out of room before the store did. Neither trial's script shows the bug any more.
