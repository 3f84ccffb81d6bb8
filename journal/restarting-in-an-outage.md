# Restarting while the ledger is stopped

Release 0.6 gave this up, and [catches up first](which-copy-replaces-which.md#catching-up-first). The note stays, since a recovery needs it.

## The problem

A running wallet takes requests during an outage. One that restarted refused them, and every question, because it was not ready until a quorum had confirmed a position.
Three things stood in the way of simply opening.

**The store could not show its own last seal.** It kept the public fields only as of its waypoint, and read on from there through a relay. It now also keeps the tree's edge and the changed fields at its cursor, in one row.

**Answers are given before they are saved.** After a crash, a request that was answered `committed` is pending in the store. Showing it so would break the promise that clients see their own commits.

| Option | Verdict |
| --- | --- |
| Show the store as it is | It takes answers back |
| Sync before each answer | One more sync on every clerk's wait, and a round of replication in a group |
| Refuse whenever anything is pending | Requests pile up in an outage, so that is nearly always |
| **Write a note when answers stop, and erase it before hearing more** | Chosen. It writes nothing while the ledger runs, and the first answer after an outage waits for one sync |

Without the note, the requests that were pending are in doubt. They, the balances and the history get `catching_up`, and everything else is served.
That happens when the wallet and the ledger stop within about a second of each other, as in a common power cut. A running wallet also refuses its balances while an answer is unsealed.

**The store may be an old image,** whose clerks have since been removed. It learns that only by catching up. So until then it takes entries and nothing else that acts, denies no reference, and tells nobody to wire.
If it turns out to be an image, those entries wait until its administrator confirms the clerks. At first they were withdrawn, which [broke a promise](bugs/TRUST-12-withdrawn-with-nobody-asking.md).
A removed clerk can read such an image during the outage, which was not so before.

## Balances and history wait after all

Storms with the seeds 8101 and 8104 broke the promise that a wallet shows no less than anyone knew when it started. No wallet can keep that and also show its last seal with no quorum.
We kept the promise: a restarted wallet takes requests and answers about them, but its balances and history get `catching_up` until the ledger is back.
The other way is to hold a wallet to that promise only once it says that it is ready. [This patch](restarting-in-an-outage.patch) changes the check so.

Clerks still need figures in an outage. So a route of its own gives the history as of the last seal, with that seal's number and time, and its newest entry has the balances.
A field or a parameter on the old routes would have done for new programs, but an old one would not look for the field, and one route would have had two promises. The new one gives no `available` and tells nobody to wire.

## One of two copies waits

A later storm killed everything just after one copy had answered `committed`. The other restarted with no quorum, and answered the same entry `pending`. Nothing took effect twice, but a clerk saw an answer taken back.
We could have narrowed the promise to copies that have caught up. We kept it instead: a store that was declared as a further copy, or has read such a declaration, opens only once it has caught up, as all did in 0.4.
A first copy that has been off since before the second was made cannot know of it, and still takes entries.
