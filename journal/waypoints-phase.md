# Each store's waypoints have a phase of their own

## The problem

Every wallet saved its waypoint at the same seal. On one machine 3,040 stores then synced at once, every 9.3 s, which [made most of the peak's slowest requests](the-peaks-tail-on-one-machine.md).
Any wallets that share a disk had the same burst. A host did not, since its members keep no waypoints.

| Option | Why not, or why |
| --- | --- |
| Fewer waypoints | A restart reads more, and the bursts stay as large |
| One schedule, with each sync put off by a random time | The wallet would meanwhile name roots beyond the waypoint that a restart takes for its next, and so stop reading details too soon |
| A phase made from the member's key | It needs no draw. But an auditor who reads with that key would have the member's phase, by which a relay could tell whose key it is |
| **A phase that each store draws once, and keeps** | Built. It is one more row, and no sync is dropped or put off |

By itself it took the p99 of `SEED=1 bench/one-machine roomy` to 1.167 s, and the commit's to 50 ms, in one run on a quiet 32-core machine. Three earlier runs without it had 1.37 to 1.45 s, and 272 to 330 ms.

## What a relay learns

The [promise](finding-notes.md#where-a-wallet-resumes-and-where-details-begin) is that a wallet's requests do not depend on what it owns. They depend on its waypoints, and those now depend on the phase as well as on the ledger and the times of stops and starts.
The phase is drawn with no input from the member's keys or rows. For each phase, two wallets that own different things make the same requests. So even a relay that knows the phase learns nothing of what a wallet owns, and the phase need not stay secret.

Each restart shows the phase to about one part in fifty. That says with some certainty whether two connections are of one store, or whether a store was made anew. A relay already knows the member by its certificate, and sees a restore.
An observer of the link could take the length of the first replies for such a mark, if a wallet restarted at another address. One restart gives about six bits, and many on a busy ledger at most sixteen.

A restart reads details until a window after the waypoint that had been next, so it must work that out as the last run did. A store of an earlier release therefore keeps the old schedule until its next waypoint, and saves its phase in the same batch as that.
A light wallet has always saved a waypoint from scan files first, so its phase never changes while mail waits.

`FollowerPrivacy` tests equal requests under another phase, for each kind of stop and on either side of a waypoint, and the store of an earlier release.
