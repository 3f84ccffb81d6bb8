# STORE-15: a backup to a thin volume that filled counted as whole

**Found by** the trial of the fixes of STORE-14, OPS-41 and NODE-32.

**How it showed.** The volume dropped part of the copy in silence. The wallet reported no problem, and `check --backup` passed from the page cache. After a remount the backup was damaged. With `backups_kept = 1` the sound one had been removed.

**Cause.** Only the staging copy was checked. The copy to the second place trusted `fsync`, as validators did before [STORE-14](STORE-14-validators-did-not-read-back.md). The same mistake was in three more places:

- Every other file that is written whole, such as a seed, a key or a new member's folder.
- The staging copy, and a group's copy of a store. Those were checked, but a block that the wallet's own disk dropped was taken for damage in the live store, which then stopped.
- The documented `cp` of a backup, of a validator's keys, of the passphrase and of an old seed.

**Fix.** `write_file_in_parts`, through which all of the program's such files go, keeps a hash of each part. It drops the draft's cached pages, reads it back and compares, and only then gives it its name.
`check --backup` drops the cached pages of both files first, which also covers the copy that the runbook's restore makes. The documented blocks drop their copy's pages with `dd`, and compare.

| Other option | Why not |
| --- | --- |
| Read back only in `copy_files` | It leaves the first two of those places |
| Run `check --backup` in the runbook's block | It refuses on a member of a group, where the block must work too |
| `O_DIRECT`, as validators use | Mounts for backups are the likeliest to refuse it |

**Limits.** The file system's own metadata is not checked, nor a cache on the far side of a network mount.

**Cost.** Each such file is read once more from its disk, so a backup crosses a network mount twice.

**Tests.** In `tests/api/backups_test.py` a preloaded library turns a file's end to zeros once its cached pages are dropped. `test_a_copy_that_the_place_drops_in_silence_pushes_out_no_sound_backup`,
`test_a_copy_that_the_wallets_own_disk_drops_is_no_damage_to_its_store` and `test_the_check_reads_from_the_disk` failed before, as does `back_up_to_a_disk_that_drops_writes` in the runbook's test with the old block.

A loop device over a full tmpfs no longer showed the bug, since Linux 7.3 reports the short write that 6.18 hid. So we ran the real programs on ext4 on a loop device whose image a small FUSE server kept, which dropped new blocks in silence once its pool was full.
Before the fix, the only scheduled backup was damaged after a remount, with no problem reported, at each of seven sizes of pool. The runbook's backup was damaged at each of three. With the fix every try failed aloud, and the earlier backup stayed sound.
