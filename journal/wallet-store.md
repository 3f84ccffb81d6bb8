# The wallet's store

All figures are from `wallet_bench` on a shared machine with a busy disk.

## The problem

It must be encrypted at rest, survive a power cut at any write, answer a page of a million entries in
50 ms, and never make the wallet's loop wait for a disk. The benchmark opens 3,040 in one process.

## SQLCipher or sealed rows

Sealed rows in plain SQLite were not built. They would show how many notes and requests there are
and when each was written, give up ordered keys, and leave a search to decrypt every row. SQLCipher
hides all of that, and is not the bottleneck: in the benchmark of many stores, SQLite and its
encryption take 20% of the CPU and the kernel 74%. The price is Debian's old version, which has no
trigram index.

A synced batch of four rows takes 350 to 680 µs of CPU. Making 3,040 stores took 5.6, 6.3 and 13.3 s
on 16 threads, and each holds two descriptors.

## Reads that do not wait for a sync

The engine looks up each `ref` as it is entered. On one connection that would queue behind a commit's
sync, and a second connection needs shared memory and more descriptors. So SQLite commits without
syncing, and we sync its log ourselves, outside the lock. A checkpoint, every 2 MB of log, still
syncs inside it.

## A loop task is the transaction

The follower's cursor, the tree, the notes and the history must move together, and different classes
write them. Instead of passing a batch around, a batch is closed only between two tasks of the loop.

At first each task's writes were synced at once, which is three syncs for a request: on entry, for
its attempt and at its seal. Only a clerk who is told "saved" needs the first at once, the second has
a proof's time, and the third can be read again from the feed. Writes now wait as long as their least
patient writer allows, and at most 1 s. The saving was not measured on a quiet machine.

A test found that a write queued by a wallet that had been destroyed could land after its successor
had read the store, so that a seal was applied twice. A write that has not begun is now dropped.

## History

Times never fall as sequence numbers rise, so bisection finds a period with no second index.

| A million entries, nothing cached | Scanning (893f39d) | With summaries (24f2ece), two runs |
| --- | --- | --- |
| A page, a period, or the balance at a time | under 1 ms | under 1 ms |
| A common text or kind | 0.1 ms | 8 to 12 ms |
| The one refusal | 411 ms | 8 to 10 ms |
| One old reference | 658 ms | 9 to 13 ms |
| Three letters that no entry has | | 540 to 670 ms |

Each block of 256 entries gets a summary when it is full: its kinds, and a bit for each run of four
characters. That adds 2% to the file, and nothing to most commits. A full-text index would be written
on every commit, and finds words, not the tail of an invoice number.

A search for under four characters at first read everything, which is the last row above. A second
summary, of runs of one to three characters with three bits each, brought three such searches to 16, 20
and 27 ms (one run, at a load average near 100). It is a table apart, so longer searches do not read it.

## A put cost eight times what it should

A driver's disk threads took a third of its CPU time, and two thirds of that was SQLCipher. We first
blamed the number of pages written, but it was only 2.3 a transaction. The rest were pages that never
reached the disk. A key's columns may not be null, so `INSERT OR REPLACE` might abort, so SQLite kept a
statement journal, and SQLCipher encrypted each page that went into it. Giving the columns defaults
removes the journal: 21.2 µs a put became 2.5.

The loop also waited for every write, to learn that a new `ref` was not in the store. A Bloom filter
told it that, until it was [removed](wallet-port.md#what-was-removed). A second connection was not built: it needs more descriptors and loses its cache at
each commit. The filter fills 8,192 keys at each write, so a large store still opens at once.

With those two (3f17bb2), and saving an attempt after 600 ms rather than 400, CPU µs a transaction in a
driver of four lanes at 1,200 tx/s. The three builds ran side by side, three times, on a busy machine:

| | Disk threads | Loops | All |
| --- | --- | --- | --- |
| Before (2f9b57c) | 325, 362, 334 | 381, 562, 488 | 982, 1,247, 1,115 |
| After | 143, 149, 144 | 382, 590, 502 | 806, 1,060, 930 |
| After, with mimalloc | 134, 153, 145 | 356, 550, 450 | 760, 1,025, 880 |

mimalloc's 5% was not worth a dependency and 10 to 20% more memory. The loops have no single large
cost. Waking, allocating and sending take the most, and they shrink as a loop gets busier.
