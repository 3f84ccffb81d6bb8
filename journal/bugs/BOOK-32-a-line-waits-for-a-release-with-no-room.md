# BOOK-32: after a recovery, a line waits for a release that has lost its room

**Fixed** by [replaying duties from the record](../replaying-duties.md). The rest of this file is as of release 0.6.

**Found by** the tester of the fix of [EPOCH-21](EPOCH-21-a-lost-repayment-spends-other-cash.md).

**How it showed.** Under random load, two banks had cut one borrower's lines, and only the second bank's cuts had been released. After a recovery the first bank's later grants came back early, and its release took the room. The second bank's next cut then waited for its own release, and its confirmed paybacks and reversals waited behind that. Everyone had confirmed. By the code the wait ends after a day.

In the test, a borrower that confirms first draws the room instead. A refund can lose its room in the same way.

**Cause.** A lost release is made anew when it is due, and nothing keeps its room until then. The bank waits for it, and cannot see that it will not come.

**A fix to try.** The borrower's wallet could keep the room of a lost release or refund, as it does for a request that waits. None was tried.

**Test.** `Replaying.APaybackDoesNotWaitBehindAReleaseThatHasLostItsRoom`, which is expected to fail.
