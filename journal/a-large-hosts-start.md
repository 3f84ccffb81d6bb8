# A large host's start

**Decision:** a start opens at once only the wallets that have pending requests or a caller. The others open at a slow pace, and the loop that reads the ledger never waits for any of them.

With 10,000 members at 1,000 requests a second, a takeover took 13 s, and the slowest request after a lone host's restart took 21 s. The targets are an answer within 5 s and every request final within 7 for a takeover, and an answer within 3 s for a restart.

## Where the time went

We logged a few counters after each start, from timers on the reading loop. How late those timers fired told us most.

| Cause | How we knew | Now |
| --- | --- | --- |
| A busy host has nearly all its wallets open, and a start woke all that had been | 10,000 were queued, of which about 1,100 had work | The flag `busy` names those with pending requests. Each lane wakes ten of the rest in a second |
| Sixteen threads read the saved keys through the mail's one connection, a member at a time and from a cold disk | The reading loop ran no timer for 4.2 s, and then none for 2.8 s | One thread reads them in order, and the start of `mail.db` is fetched in one sweep |
| After a crash, opening a store began a new log, at about eight syncs | 630 stores opened in a second, which is fewer than callers ask for | A hosted store goes on with a log that its mark vouches for, and four times as many open at once. 1,500 then opened in a second |
| Each wallet that opens asks the reading loop for its mail, at up to 1 ms | With the three fixes above, that loop was still held up for 2.6 s, and no wallet gets ready until it has caught up | It serves eight at a time between its other tasks, and keeps the tree's nodes that they all need |

**The flag is only a hint.** We had thought that it must be durable before each 202, which would cost a sync. But every wallet that was open is still woken within about a minute, those that wrote last first, so a lost flag costs only time. It is written off the wallet's loop and never synced.
We did not use the time of each store's last write alone, since a wallet also writes 30 s after its request, and a pace that spares callers would have left the 202s waiting.

**A wrong guess:** we suspected the size of the keys, and planned to keep the search in the followers' memory. But their bytes take a fraction of a second. The time was in the queue for one connection.

## A run with those changes

`bench/large-host pause 8103` had every change above, and aged stores that lay in memory. Every answer was right. The machine was short of CPU: 1.9% of packets were late, which is over the 1% that the benchmark allows.

| The leader falls silent in | Next leader serves | First final answer | p50 | p99 | Slowest |
| --- | --- | --- | --- | --- | --- |
| Frankfurt | 5.6 s | 6.6 s | 7.3 s | 18.8 s | 33.9 s |
| Singapore, before the backlog of the first had gone | 5.0 s | 5.8 s | 7.3 s | 19.2 s | 33.9 s |
| Frankfurt | 3.6 s | 4.1 s | 5.2 s | 8.5 s | 10.2 s |

The first backlog lasted until the second fault, and we did not trace why. `StartLimit` is one suspect, since it fell to 1,800 after an earlier takeover. Another is that the paused machine came back after 10 s, and caught up on the same cores.
Before any fault the p99 was 1.84 s, and 1.27 s in the last whole span of 4 s. So the shared disk, which we blame below, does not explain the gap to a lone host.

## Earlier runs

Each is one run of `bench/large-host`, on a quiet machine of 32 cores and one disk, which also held five validators, ten relays and 200 banks. Every answer was right in each.
Aged stores have 512 KiB of ballast. The waits are those of the requests that were open at the fault or came soon after.

| A lone host, killed and started again | Stores | First final answer | p99 | Slowest |
| --- | --- | --- | --- | --- |
| Before | Young | | | 21 s |
| With the flag | Aged | 9.9 s | 14.7 s | 17.0 s |
| With the keys in order, and the kept log | Aged | 4.9 s | 7.6 s | 8.6 s |

| A group whose leader in Frankfurt falls silent | Stores | Next leader serves | First final answer | p99 | Slowest |
| --- | --- | --- | --- | --- | --- |
| Before, with a kill | Young | 13 s | | | |
| With the flag, and the keys in order | Young | 4.7 s | 5.4 s | 8.2 s | 12.3 s |

In that run the election took 1.8 s, the first commit and the register 0.4, seating the members 0.7, and catching up with the ledger 1.9.
Before the fault, the lone host's p50 and p99 were 1.11 and 1.21 s, and the group's 1.13 and 1.79. The three machines shared one disk, on which each syncs every batch, and we suspect that for the difference.

## The backlog after a takeover

We then logged, twice a second, how long calls waited for their wallets, how long writes and the ledger took, the limit on starts, and the reading loop's time. Most of these runs shared their machine, and the host got only two or three cores. That exaggerates every queue, so the table shows causes and not gains.

| Cause | How we knew | Now |
| --- | --- | --- |
| The reading stopped whenever 2 MB of mail were unsaved, which is half a second's worth | It stood still for 1.3 of the 2.5 s that catching up took, and at other times fell 4 s behind | It goes on up to 16 MB, and no later run stopped |
| A wallet that opened got only mail that had been saved, which in a group takes two crossings | Calls waited 1.5 to 2.3 s for wallets, though the host was level | The shelves show unsaved mail. A crash only makes the host read it again |
| Thousands of transactions began together, and each cut the limit on starts for the same delay | The limit fell from 2,929 to 85 in 2.5 s, and took 8 s to pass 1,000 again | It never falls below what the host finished in the last 1.5 s. In the two later takeovers that we traced, it stayed above 1,250. In the test's model the longest wait falls from 1.0 to 0.5 s |
| Wallets with calls waiting opened only once the host was level | 2,100 had opened by then, of about 3,000 | They open while it catches up, and are ready with it |
| The keys were read only after the members had been seated | That took 0.7 s more | Both go on together, and the keys came 0.1 s after the members |
| A wallet saved a request 0.6 s into its proof | In a group the save can take 0.5 s, so it ended after the proof | A group saves after 0.2 s. A busy wallet then writes more batches |
| A restart drops the cache of `mail.db`, and only the file's start was fetched ahead. Wallets ask for its end | On a quiet machine each wallet cost the reading loop 1.1 ms, against 0.1 in a group, so 900 opened in a second and calls waited 6 s. Each read about 25 kB from the disk | Both ends are fetched, in the background |
| Sixteen threads seated the members | That took 0.45 s. We suspected the locks, and did not show it | They only read the folders, and one seats them |

Two causes were the benchmark's own. All 10,000 members shared one connection, which carries 4,096 calls, so the rest of a backlog waited outside the host. And new wallets were still making transactions of their own when the first requests came, which counted in the ordinary p99.

**Wrong guesses:** we blamed the seating on the allocator, which gives freed memory back at once. Without that it took as long. We blamed slow commits on the links' windows, but the group's thread had been waiting for a core four times as long as it ran.

**The floor.** A silent leader is replaced after 0.7 s and four round trips between the other two, or 1.6 s. The first commit takes one more, and confirming a position and reading its seal about 0.6 s. The oldest request, which was a second old, then needs a proof, a commit and its way back, so it waits about 5 s. A lone host needs about 0.6 s to be level, and 1.1 s for a proof and a commit.

## Runs of most of those changes

These had the first six changes of that table, and the logging. Each is one run with one fault, on a machine of 32 cores that ran nothing else, with aged stores on its one virtual disk. Every answer was right.

| | Serves | First final answer | p50 | p99 | Slowest | p99 before the fault |
| --- | --- | --- | --- | --- | --- | --- |
| A lone host is killed | 2.1 s | 2.9 s | 4.3 s | 8.5 s | 10.1 s | 1.217 s |
| A group's leader falls silent | 3.8 s | 4.5 s | 6.9 s | 17.9 s | 21.8 s | 9.7 s |

The lone host's slow requests waited for the cold `mail.db`, which led to the seventh change. The group overloaded the disk before the fault, and its machine waited 486 s for its host's cores. It also ran without giving freed memory back at once. Another run of the group waited 1,004 s, and was cut off before it had reported.

## The final code

These are `bench/large-host pause 9100` and `lone 9101` at ed606582, on such a machine. The group's aged stores lay in memory, and the lone host's on the disk. Every answer was right. The machine was short of CPU: 2.1% and 1.3% of packets were late, which is over the 1% that the benchmark allows.

| | Serves | First final answer | p50 | p99 | Slowest |
| --- | --- | --- | --- | --- | --- |
| A group's leader falls silent in Frankfurt | 5.4 s | 7.8 s | 6.0 s | 11.3 s | 14.2 s |
| Then in Singapore | 4.8 s | 7.0 s | 5.8 s | 10.9 s | 13.5 s |
| Then in Virginia | 4.4 s | 5.4 s | 3.2 s | 8.1 s | 8.9 s |
| A lone host is killed | | 2.6 s | 4.3 s | 8.1 s | 9.1 s |
| Again, 25 s later | | 3.9 s | 6.8 s | 12.6 s | 13.5 s |
| And again | | 2.8 s | 8.6 s | 13.7 s | 15.4 s |

Before any fault, the group's p99 was 1.219 s and the lone host's 1.239. We cannot say how much of the fall from 1.84 is from the idle seconds that the benchmark now has.
**The backlog is shorter, and still misses its target.** The slowest request fell from 34 s to 14. But the new leader still took 2.7 to 3.2 s to get level, and its first final answers came about a second later than before. Opening wallets meanwhile may slow its reading, and we did not trace that. Fetching both ends of `mail.db` showed no clear gain: the first restart's slowest request took 9.1 s against 10.1, and later ones were worse.
Runs of `fetch` and `kill` were cut off after 390 s, before they had reported. That time includes making the stores, and we do not know how far they had come.

## What is left

- Every takeover misses the 7 s for its slowest request. One in three missed the 5 s, and one restart in three the 3 s. No case has had three runs, and no change above has been timed by itself.
- A machine syncs a side store after every batch, though the log has that batch too. We did not make that lazy: few stores have two batches within seconds, and a takeover would have to wait for all the syncs that were put off. With three machines on one virtual disk, writes took 2.6 s before any fault.
- Once backups have made old mail needless, new mail reuses its pages, and the end of `mail.db` is no longer where it lies. We have not timed a restart in that state.
- Over half of what a leader sends is mail, which the others could read from the ledger themselves. They would then also have their keys loaded at a takeover.
