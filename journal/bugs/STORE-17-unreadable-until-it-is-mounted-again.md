# STORE-17: after a full thin volume, a part does not start until the volume is mounted again

**Found by** a rerun of the scripts of LOSS-2 and LOSS-3 on Linux 7.3.

**How it shows.** A sync fails on a full thin ext4 volume. The part is stopped, the pool is given room, and the part is started. A wallet then exits with "the wallet's store could not be read", and suggests a backup if that lasts.
A group and three validators that all met the fault did not resume either. Nothing was lost, and mounting the volume again ended it.

**Cause.** A start drops the cached pages of its log, so that it builds only on what is on the disk. After the failed sync, ext4 still lists some blocks as waiting for a place on the disk (`delalloc` in `filefrag`), although it will never write them.
With their pages gone, a read of them gives `EIO`, also with `O_DIRECT`. A new mount shows them as holes. Release 0.3 starts, since it reads the cache, which is how it lost requests.

**Fix.** `settle_on_disk` promises that a file reads as it would after a reboot, and now keeps that promise here too. After its sync has succeeded, it asks ext4 for the file's extents, and punches a hole over each that still waits for a place and cannot be read.
Such an extent has no bytes on the disk or in memory, so nothing can be lost. Recovery is unchanged, and judges the same zeros as after a reboot. This covers a wallet's store, log and mark, and every file that a validator or a group's member opens for update.
It does nothing on other file systems, or through a descriptor that is open only for reading, so the check of a backup still changes nothing.

**Not chosen.**

- Taking a read error past the log's recorded end for a torn tail. A mark may be missing or behind, so a passing error could then drop confirmed writes. It would also miss the wallet's own file and the index.
- Allocating the blocks with `fallocate`, which could destroy nothing. It reports success and the reads still fail.

**Cost.** Opening a file for update takes about 2 microseconds more for each of its extents. No format changes.

**Tests.** In `stranded_blocks_test`, a preloaded library imitates such blocks. The cases of a wallet, a validator and a group failed before the fix. Two more show that a block is kept if it has a place, or if it can be read.
The three scripts now pass on real thin volumes with no new mount. In 60 random failed writes on such volumes, 52 files had unreadable blocks without the fix and none with it, and each then read exactly as it did after a power cut.

**A lead.** With ext4's own journal sparse too, and the pool still full when a file is settled, a power cut removed a readable but unconfirmed tail in 7 of 37 probes, with or without this fix. No confirmed byte was lost, and it was not tried on the real programs.
