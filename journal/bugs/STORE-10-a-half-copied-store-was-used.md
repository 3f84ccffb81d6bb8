# STORE-10: a half-copied store was used

**Found by** the trial of the stores' marks.

**How it showed.** A group's follower was killed between two pages of a checkpoint, and its `wallet.db-wal` then had a bad bit. It took no copy. When it led, an acknowledged request gave 404, or it aborted. A single wallet aborted at each start.

**Cause.** The mark said *copying*, so the start knew that the store was a mix of old and new pages. But it reported only lost writes, and trusted `quick_check`, which sees only the shape of the trees. It also removed the mark, so a second start knew nothing.

**Fix.** *Copying* without a whole log is a damaged store. The start says so before it touches the mark or the log, so a member takes a copy and a single wallet asks for a backup.

That alone would have condemned sound stores, since *copying* held for whatever file was there: a backup that was put in its place, or a store whose checkpoint an earlier release had finished.
So `FileGuard` now writes a checkpoint's first page last, after a sync of the others. Every log changes that page, for its stamp. The mark holds while the page is the old one or is torn, and a new one shows that the copy ended.

**Not chosen.** Naming the old and the new first page in the mark tells a backup from the store, but not a finished copy from half of one. A list of the checkpoint's pages would, but the mark would outgrow its sector and need room. A sample of them could pass a mix.

**Tests.** In `DatabaseFaults`, `AHalfCopiedStoreWithoutItsWholeLogIsDamagedAtEveryStart`, `AWholeCheckpointThatWasNotYetMarkedNeedsNoLog` and `ACheckpointThatAnotherProgramFinishedIsNoFault` failed before. `TheMarkOfAHalfCopiedStoreDoesNotCondemnAnotherInItsPlace` guards the backup.
`OnlyALogThatIsLostIsReportedAfterAKillOrAPowerCutAtAnyStep` used to skip each store that was reported. Each must now be refused as damaged, or be just as a whole checkpoint left it.

**Cost.** One more sync for each checkpoint, which comes every 500 pages. It was not timed. A store whose log is lost after *copying* was saved, but before any page was copied, is refused too.
