# STORE-17: after a full thin volume, a part does not start until the volume is mounted again

**Found by** a rerun of the scripts of LOSS-2 and LOSS-3 on Linux 7.3. It is open.

**How it shows.** A sync fails on a full thin ext4 volume. The part is stopped, the pool is given room, and the part is started. A wallet then exits with "the wallet's store could not be read", and suggests a backup if that lasts.
A group and three validators that all met the fault did not resume either. So the three scripts end before their power cut, and give no verdict.

**Cause.** A start drops the cached pages of its log, so that it builds only on what is on the disk. The kernel then gave `EIO` for the end of `wallet.db-wal`, to `cat` as well, until the volume was mounted again.
The wallet takes that for a read error that may pass, and changes nothing. Only the wallet was traced. Release 0.3 starts, since it reads the cache, which is how it lost requests.

**The way out.** Mount the volume again, or reboot. With that step added, all three scripts pass, and nothing is lost. The runbook now has the step.

**The fix that is left to try.** A start could ignore a read error that lies wholly past the recorded end of its log. It was found too late for a change to recovery, so no attempt was made.

**Test.** It has no expected-failure test. The fault needs root and a loop device, and no imitation of it was written.
