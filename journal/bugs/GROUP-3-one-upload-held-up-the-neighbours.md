# GROUP-3: one upload held up the neighbours

**Fixed. Found by** the tester of hosts.

**How it showed.** These are single runs of the tester's scripts, on links of 10 Mbit/s with no added delay.

| Case | Before | After |
| --- | --- | --- |
| A neighbour's slowest call, beside an upload of 15 MB through a follower | 8 to 40 s | 1.3 s |
| The same at the leader, with the third machine dead | 9 to 23 s, and an election | 1.3 s, and none |
| The same at a far machine, beside a file of 20,000 rows | 7 to 8 s, with errors | 1.1 s |
| 60 copies of 100 MB in all | 16 after 160 s | All after 108 s |

**Causes.** A padded link delivers in order, and counted only what the process had queued. Its 32 sockets took many megabytes more, and every call and vote waited behind those. The log had no bound in bytes for a follower that the leader did not need. A taker asked for 28 parts of 512 KiB at once, and asked again for those that were still queued.

**Fix.** Cells already said how many the other end had received. `UnconfirmedBytes` makes a window of that, which large parcels and the log must wait for. The log has a little more room than parcels, so no upload holds up a vote. The parts of side stores now shrink to 16 KiB when they come slowly, and any part from a giver shows that its others are on their way. No message has changed.

We found two more faults by reading. With over 56 stores that nobody gave, the first ones took every place and the rest were never asked for, so stores now take turns. A taker never turned from a leader that could make no copy, since padding passed for an answer. That now counts for two minutes, and has no test.

**What we turned down.** A fixed window is either too large at 10 Mbit/s or too small between regions. Asking for fewer stores at once would have slowed the thousands of small copies on a wide link, and the asking of a machine that is silent.

**Cost.** A sudden load needs a few round trips to open the window. On virtual time, 50 MiB of log on a link of 50 MB/s with a round trip of 200 ms takes 2.0 s, where the link alone needs 1.1 s. We did not measure a busy host on real machines. An answer of over 16 KiB waits while the log fills that machine's link.

**Tests.** `Bulk.*` in `group/server/bulk_test.cpp`, of which the two about waiting fail with the window taken out, and the two in `group/slow_copies_test.cpp`, which fail on 0.7.
