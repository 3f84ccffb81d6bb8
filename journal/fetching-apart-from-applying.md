# Fetching apart from applying

A wallet's feed used to be driven by its applying: it read 64,000 rows ahead of the last seal that it had applied, and applied none while 2 MiB was unsaved.
So a relay saw a rebuild slow down over the stretches where its member was busy ([GUARD-13](bugs/GUARD-13-pace-of-a-rebuild.md)).

## What we weighed

Only the last way was built. The others were judged by reading.

| Way | Verdict |
| --- | --- |
| Do not wait for the disk, as in 0.2 | Unsaved history grows without bound, which is [why the wait came](long-work.md#memory) |
| Fetch at one pace for everybody | It must suit a member that owns every row on the slowest disk |
| Put the raw feed in a file, and apply from that | It needs room for the whole feed, about 2 kB a row, and the stream of detail files would need a new driver |
| Queue seals after the search, and apply them meanwhile | It hides the disk, but applying shares the loop with fetching, so its time would still show |
| The same, but apply nothing until all is fetched | Nothing shows, but an interrupted restore would begin again from the start |
| The same, with pauses on a fixed clock in which to apply | Built |

Checking, searching and fetching details cost the same for every member, so they stay where they were, and the queue comes after them. It keeps only the leaves, the public changes and the member's own rows.
Which rows those are is secret, so its file is encrypted under a key that dies with the process.

The decision to turn back for a transaction without its details also comes before the queue, so its time no longer depends on applying either.

## Measured

Three validators, a relay and the wallets were separate processes on one very busy machine. One exporter entered 300,000 draws in the first 37,000 rows of a ledger of 86,000. Another entered none. Each was rebuilt from its seed through a
proxy that recorded when bytes passed. Both fetched 169 MiB. The figures are seconds until 99% had passed, in three runs each.

| | Quiet member | Busy member | Busy member is ready after | Its peak memory |
| --- | --- | --- | --- | --- |
| 0.3 | 3.7, 2.4, 2.7 | 15.4, 10.4, 7.7 | 15.5, 10.6, 7.7 | 93 to 129 MiB |
| Now | 1.7, 3.2, 3.3 | 2.2, 3.4, 2.3 | 16.7, 14.2, 12.7 | 71 to 79 MiB |

With the relay's `feed_mib_per_second` at 4, the rebuild spans a pause. A quarter, half, three quarters and 99% had then passed after 6.6, 17.0, 30.2 and 38.2 s for the quiet member, and 6.4, 17.0, 30.3 and 38.1 s for the busy one.
The busy one was ready after 52 s, against 39 s in 0.3, which applied while it waited for the relay. At that limit 0.3 showed little of the member either.

## What it costs

- Fetching and applying no longer overlap, and fetching stops for a sixth of the time. The tree's hashes are worked out twice for a seal that waited.
- The file takes 32 bytes a row, a few hundred a seal, and the member's own rows. It reached 10 MiB above.
- A busy member's waypoint lags behind its fetching, so an interrupted restore fetches more again.

## What still shows

A wallet sends no transaction until it has applied everything, and the waypoint from which an interrupted one resumes shows how far it had applied. To hide those, every wallet would have to wait as long as the busiest.
The health probe used to begin when the wallet was ready, which showed that moment even for an idle member. It now begins at the first Confirm.
A wallet that has caught up applies each seal as it comes, as it always did. Without room for the file, fetching waits for applying as before, since the other choice is never to finish.

## A wrong guess

We first dropped the queue whenever the feed stopped. A restore that met a bad act then had no state at all, which an existing test caught. It now applies the seals before such an act.
