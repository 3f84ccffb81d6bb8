# A benchmark in which every wallet reads for itself

## The problem

A driver's wallets shared one feed, so relays served a dozen readers where a consortium has 3,040. With
that many separate readers beside it, the same run's p99 went from 1.2 s to over 21. The follower also
had branches that only the shared feed took, so the benchmark did not run the product's code.

Giving each wallet a feed is a deletion. What was hard is how 3,040 wallets get to the head of a ledger
of 50 million notes, and into the state of a wallet that has been running.

## Getting the stores

| Option | Verdict |
| --- | --- |
| Each wallet restores | 16 GB to fetch for each of them |
| Keep the follower's port for another source of seals, for the start only | The branches would stay in the product |
| The benchmark writes all tables | It would copy how the genesis opens lines and history, which changes often |
| A real wallet reads the genesis from memory. The store's own classes then take in the filler's notes and paths | Chosen. Filler only moves notes, and a test compares the result with a restore |

A driver makes each filler row once, and knows its owner by its turn, so it tests no tags. With 50 million
notes, one driver of twelve prepared its 278 stores in 206 CPU seconds, 4.2 GB of memory and 2.4 GB of disk. Ageing a
validator took 236 CPU seconds at the same time, so with twice the cores a driver is never the last. Without filler, a store
costs 0.1 CPU seconds. These are single runs, on a machine with a load average of 40 to 90 on 32 cores.

## A started wallet is not a running one

For privacy, a wallet that starts reads every detail file until a window past its next waypoint, which
is 65 to 114 seals. Detail rows are eight times as large as scan rows. So for half of a minute's run, 3,040
prepared wallets would have asked for nine times the feed. An option to switch that off would have been a
new branch for the benchmark. Empty seals in the aged ledger would not help a ledger that is not aged.
Drivers ask the ledger for 115 empty seals, as any wallet may, while they prepare their stores.

I first took a ready wallet to have passed those seals. It is ready once it has every record, and
empty seals have none, so drivers wait for the seal's number.

## What one process holds

3,040 wallets without filler took 12 GB, 194 threads and 12,275 open files with two relays. The files grow
with the relays, and a process may be allowed only 20,000, so a local run starts more drivers when it must.

With 13,100 transactions, a driver used 21.7 CPU seconds for 152 wallets, and 49.2 for 608, whose run
took 29 s and not 11. That is at most 4.6 µs for each wallet and transaction, with the polls included: 18 cores
for 3,040 wallets at 1,300 transactions a second. The machine was too busy to say anything of waits.

Three runs with all 3,040 wallets had only two or three cores for the driver, which polls alone filled. One gave every
answer, after 167 s. Two gave up after 20 and 30 s with no answer, with banks prominent among those waiting. A driver that gives up now says how
its stuck wallets stand. That has not happened [with cores to spare](one-machine.md).
