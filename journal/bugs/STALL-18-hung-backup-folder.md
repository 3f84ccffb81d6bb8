# STALL-18: a hung backup folder was never reported, and kept the wallet from ending

This is STALL-18's part about the backup mount.

**Found by** the trial of the operator's tools.

**How it showed.** With the mount hung, `problem` stayed null for 65 intervals. The wallet had not ended 40 s after SIGTERM.

**Cause.** A try had no deadline, and stopping joined the thread that waited on the mount. By reading, a deposed leader of a group waited in the same way.

**Fix.** A try that outlasts its interval, or 30 s if that is longer, sets `problem` and is logged. The work in the backup folder runs on a thread of its own, which owns all that it uses.
A wallet that is stopping waits for it at most two seconds, and then leaves it behind.

**Cost.** A sound backup that takes longer than its interval counts as failing until it ends.

**Test.** `test_a_backup_folder_that_hangs_is_reported_and_the_wallet_still_ends` uses a named pipe for the hung mount, and fails on 0.3.
