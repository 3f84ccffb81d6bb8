# OPS-61: a crash just after another copy's first mark made a sound copy count as restored

**Found by** the fault tour `faults_of_networks_and_clients`, in one run of CI. It had passed in the runs before.

**How it showed.** One copy of a wallet was rolled back and confirmed, and so marked under a new id. Seconds later the other copy was killed and restarted.
That one ended every token, though it had been running when the mark committed. Its clerks got 401 for the rest of the tour.

**Cause.** A store judged a sign by whether it had caught up when it *read* it. Two things put the reading after a restart.

- A wallet that has stopped fetching detail files waits up to three seconds before it turns back for another copy's transaction. That happens once, about 114 seals after its start, and the tour's rollback falls about there.
- The id of a store that it had just met was left to linger for up to a second before it was synced.

**How it was traced.** CI kept no log of the wallet. The count of requests that it had accepted put the change at its restart.
Three more tours, and about ninety rounds of rollbacks and kills in a loop, did not show it. We first suspected the new check of forgotten requests, and then the log's mark after a kill, and found no fault in either.
The loop missed it because the wait comes only once in a store's life. With the rollback timed to seals 112 to 116, the unchanged programs showed it, though only now and then.
Killing as soon as the other copy was confirmed showed it in 6 of 16 runs before the fix, and in none of 12 after it. The trial of the fix staged it with a script of its own: 5 of 6 before, and none of 15 after.

**Fix.** While a wallet that has caught up waits to turn back, it saves how far the ledger has got. A transaction before that position was made while this store ran, so it is no successor's, whenever it is read.
An image holds only a position from before it was taken, so this hides no restore. A new id is synced at once. The tour is unchanged.

| Not chosen, and not built | Why not |
| --- | --- |
| Let the tour wait until the copies have met again | The manual speaks only of marks that are made while a copy is stopped, so the test was right |
| Turn back at once | The moment would show a relay which seal has the member's transaction |
| Name a store's predecessor in its marks | The salt has no bits left, and a store from the seed knows no predecessor |

**What is left.** A copy that stops before the seal has reached it cannot know of the mark, and counts as restored, as the manual says.

**Cost.** About a dozen syncs during that wait, and one for each store that is met. The table `passed_over.1` is new, and a store without it is read as before.

**Tests.** All six cases of `CrashAfterAnotherCopys`, and `PutBack.ACrashSoonAfterReadingANewCopysMarkIsNoRestore`, failed without the fix.
