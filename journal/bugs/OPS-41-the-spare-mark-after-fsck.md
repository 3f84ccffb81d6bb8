# OPS-41: after `fsck` the spare mark was ignored, and a cut log passed for whole

**Found by** the trial of the fix of [STORE-13](STORE-13-a-damaged-inode-of-the-mark.md).

**How it showed.** A wallet ran on `wallet.db-mark2`, was killed, and its log lost its end. `fsck` cleared the damaged `wallet.db-mark`. The wallet was then `ready` without three requests that had got 202.

**Cause.** The spare counted only while the usual name was damaged.

**Fix.** It also counts if it exists and the usual name does not. It costs one more `stat`.

**Test.** `DatabaseFaults.TheOtherMarkStillCountsOnceFsckHasClearedTheFirst` failed before, and the trial's script passes.
