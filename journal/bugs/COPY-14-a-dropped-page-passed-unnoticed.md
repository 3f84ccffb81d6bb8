# COPY-14: a page that the disk did not rewrite passed unnoticed

**Fixed,** in two steps. **Found by** the tester of stalls, as what was left of [STORE-8](STORE-8-a-short-write-that-passed.md). It belongs to row CHECK-5.

**How it showed.** A preloaded library dropped the rewriting of one page of `wallet.db`, and reported success. Of nine pages that were tried in turn, four kept the wallet from starting again. With one it said `ready`, and its history lacked five committed draws.

**Cause.** Only new pages were read back, and only for zeros. An earlier state of a page has a valid authentication code, and the log that held the later state was used again. We expect a volume that copies on write to do this when it runs out of room, but we staged no such device.

**Fix.** A checkpoint reads all that it wrote back around the page cache, with the `ReadBack` that validators use. A difference counts as a failed sync, so the log stays, and the next start copies it again.
Rewritten blocks of the log are not read back. A log that has lost its end is noticed by [its mark](../a-witness-for-a-logs-end.md).

**Cost.** One direct read for each run of nearby pages in a checkpoint, which comes after every 500 pages of the log and at each opening and closing. A lone wallet keeps one more file open. The time was not measured. A file system without direct reads is not checked.

**What that left.** A page that reads back rightly and returns to an earlier state later, as after a power cut at a disk that lies about its cache, still passed. We put back each of 19 changed pages of a stopped wallet.

| Pages | The wallet |
| --- | --- |
| 8 | Answered as before |
| 8 | Did not start. In four it aborted on a broken invariant, and only in two did it say that the store is damaged |
| 1 | Refused its administrator's token |
| 2 | Said `ready`, and either did not find ten committed draws or left them out of its history |

We thought that a cure needed a new format. It did not: release 0.7 checks [the print of every page](../prints-of-pages.md) that it reads.

**Tests.** `ARewrittenPageThatTheDiskDropsInSilenceLosesNothingThatWasAcknowledged` failed before. On real processes all ten pages that were tried with the fix lost nothing. `APageThatGoesBackToAnEarlierStateIsNoticed` and `Rows/OldPages.*` hold the second step.

**The tester of the fix** entered 30,000 rows each at a lone, a hosted and a grouped wallet, with backups and kills. The lone one was on a small disk that was filled twice. No sound write was taken for a dropped one, and every row counted once. No device that drops writes was staged again. No existing test changed.

The read-back kept one buffer for each thread. A store that was closed as its process ended then wrote into a buffer that had been freed, which the sanitizers found in the host's fuzzer. Each read-back now has its own.
