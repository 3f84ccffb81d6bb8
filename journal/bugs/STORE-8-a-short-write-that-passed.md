# STORE-8: a disk image that ran short destroyed a store, with no failed sync

**Found by** running the script of LOSS-1 again after its fixes.

**How it showed.** The volume's pool filled. The wallet stopped at a later failed sync, as it should, but its store was damaged at the next start. Six pages of an earlier checkpoint read as zeros.

**Cause.** The volume was a loop device over a sparse file. On Linux 6.18 such a device reports a write that ran short as a success: a probe wrote and synced 64 KiB, and 16 KiB were kept.
The checkpoint's sync succeeded, so the log, which had the only good copy, was used again. Two trials had seen the device lie, and had taken it for a fault that no program survives.

**Fix.** Only new blocks are at risk, and they read as zeros. After each sync, `GrowthCheck` drops the cache of the pages by which the store or its log has grown, and reads them back. Zeros count as a failed sync.

**Not chosen.** Reading back every page would need the whole cache dropped at each checkpoint. `O_DIRECT` keeps the cache, but some file systems refuse it.

**Limits.** It does not catch a disk that drops a rewritten block, which is [COPY-14](COPY-14-a-dropped-page-passed-unnoticed.md), nor a page that is still cached because a later write shares its piece of the cache. We first left validators' files
unchecked, which was [STORE-14](STORE-14-validators-did-not-read-back.md).

**Cost.** A read of up to 2 MiB from the disk for each sync that grows a file. The log grows only for its first 500 pages after a start, or for a large upload.

**Test.** `DatabaseFaults.NewPagesThatTheDiskDropsInSilenceLoseNothingThatWasAcknowledged` failed before. The scripts of LOSS-1 and LOSS-3 pass again, in all their forms.
