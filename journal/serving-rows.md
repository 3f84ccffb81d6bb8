# Serving rows and summaries to light wallets

## The cache is an index

The design had rings of whole rows at each validator. But a validator already writes every row once, in its seals. So the cache is an index of those, with the tree's nodes and the summaries, and
`cached_rows` only keeps seals whole for longer. The rings were not built.

| | Rings of rows (arithmetic) | **An index** |
| --- | --- | --- |
| Written for each row, beyond the seal | 2.3 KB, or 27 MB/s at ten times the peak | 170 bytes |
| Disk for 67 million rows | 150 GB | 230 GB, since evidence stays too |
| After damage | Gone | Made again from the seals |

`build/row_cache_bench` on a loaded machine, with the files in memory, took 1.1 µs to add a row and 27 µs to read a path. A row took 10 µs from one of the newest seals, and 131 µs otherwise, since each of its two parts opens the archive's files.
We left that: among 60 validators it is 3% of a core.

Relays make the newest summaries from the scan files that they have checked, so light wallets add no bytes to what validators send them.

## What it costs

These are from the [first full-size trial](ten-times-on-many-machines.md), with 9,700 light wallets and 9,900 transactions a second.

| Part | Cores |
| --- | --- |
| A validator's threads for rows, which also write the cache | 0.05 |
| Its HTTPS threads, for all calls and the feed | 0.13 |
| Its feed thread | 0.03 |
| One of 16 relays for the feed, with 600 light wallets and 20 full ones | 0.4 |

One Fetch in five was answered as missing. That is 708,000, about as many as there were slots in the minute before the first row, so we take the empty cache for the cause.

## A path that does not come

In the rehearsal at a tenth of that size, the leader and two relays were killed. Of the 25 longest waits, 24 were those of five of the busiest light wallets in the next ten seconds, at up to 3.75 s.
A Fetch of a path was sent only once. Without its path a row waits for a slot, and all later change waits behind it.

Now every wallet asks up to two more validators, after an error, an answer of "missing" or half a second. It keeps to the transaction's relay unless that fails a ping, so no validator learns of another relay.
Full wallets do the same, or a validator could tell them apart. In `ClientTest` the path comes within a second after each of five kinds of loss. A Fetch that gets no reply also pings its relay, so slots soon leave a dead one.
