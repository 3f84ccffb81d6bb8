# LOSS-5: a disk that had lost its log passed for a whole one

**Found by** the trial of the validators' core, and by the trial of the known bugs for the newest segment alone.

**How it showed.** A validator came back without its `log-N` files, and was `recovering` in place of `blank`. No disk had been restored, so the operators ran
`max-old-disks 0`. A confirmed spend was reversed, and its nullifiers were accepted twice.

**Cause.** The log believed its folder's listing, and saw only gaps in the middle. Without its newest segment it looked like the log of a moment earlier.
A lost oldest segment also passed if no later segment had an entry.

**Fix.** An empty file, `newest-log-N`, is renamed once each new segment is durable, and before anything in that segment is acknowledged. A log that ends before that number is damaged.
The oldest end needs no record: each write says where the log ends, so the reader counts the entries that must be there.

A false alarm at a majority would end the ledger, so the mark never runs ahead. A segment whose naming failed is removed only after the mark has gone back. A mark that is missing
or behind is no fault, which covers the disks of earlier releases and a step back to one.

**Not chosen.** A field in `identity` would keep 0.3 from opening the disk again, and replacing that file needs space, while the log goes on in reused files on a full disk.
A closing frame in the old segment would miss the loss of all segments.

**What is left.** A disk that loses the mark together with the log, or exactly its last frame, is the same byte for byte as an earlier image. No rule on that disk can tell. It is safe
under the usual quorum, which allows for old disks, but an operator who overrides that cannot know to count it. After a step back to 0.3, if that release erases the log,
the mark is stale, and the disk is blank once more after the next upgrade.

**Cost.** One more sync of the folder for each segment of the log.

**Tests.** `Log.LosingTheNewestSegmentsOrAllIsDamage`, `Log.AnEarlierReleasesLogOpensWholeAndIsGuardedFromThenOn` and `OrderLog.LosingAnySegmentMakesTheDiskBlankAndTheOthersAreSetAside`
failed before the fix. `Log.AFailedWriteAndThenARestartIsNeverTakenForDamage` and the test of a power cut at every write guard against a false alarm.

**What turned out wrong.** A disk that loses its whole log with the mark is not like an earlier image, since its seals show that there was a log. [CORE-13](CORE-13-a-log-lost-with-its-mark.md) uses that.
The mark now also says where its segment ends, so the loss of the last frames shows.
