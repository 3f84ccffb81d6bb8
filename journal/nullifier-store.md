# Where nullifiers are kept

## The problem

Each transaction looks up six nullifiers and inserts them, on the one thread that replays the order.
At 20,000 tx/s that thread has 50 µs a transaction for everything, on a machine of four cores whose
other three are mostly verifying proofs. The set is exact and never shrinks: a day at peak adds a
billion. Nearly every lookup misses, no entry is changed or deleted, and nothing is read in order.

The starting design said RocksDB. Two things argued for trying our own files first: RocksDB does not
run on the simulator's disk without a large adapter, so power cuts would not have been tested on the
real code; and it pays to sort keys that nobody reads in order.

## What was built

**RocksDB 7.8** (`bench/store/rocks_candidate.cpp`; commit `3beaab5` has both stores): no WAL, no
compression, no block cache, 16-bit Bloom filters kept in memory, a memtable filter, `MultiGet`,
sorted batches, and the same packed values as ours. It was filled by ingesting sorted files into the
last level, which flatters it: its upper levels started empty.

**A tree of runs** (`src/store/nullifier_store.cpp`), on the idea known as the LSM-trie. A run is a
file of about 640,000 entries in pages by keyed hash, with a 24-bit blocked Bloom filter. Four runs
of one hash range are merged and split among its four children. There is no comparison sort, and
every merge is the same size, so it fits in memory and needs about 120 MB of spare disk.

## Measured

`replay_bench`: one or two million sample transactions through the real `Ledger` (apply and seal,
not prepare), in CPU µs a transaction, each run listed. The 32-core machine was shared, with a load
average mostly between 25 and 100, so single figures move by a third. Data was in `/dev/shm`, but
for the last three runs of ours at 500 million, which were on disk. Each run adds 6 or 12 million.

| | Runs, 50 M | Runs, 500 M | RocksDB, 50 M | RocksDB, 500 M |
| --- | --- | --- | --- | --- |
| Replay thread | 5.3, 4.8, 4.9, 7.0, 6.1 | 6.2\*, 8.4\*, 10.1\*, 7.6, 7.0 | 30.2, 30.9 | 31.0, 29.4 |
| of which lookups | 1.0 to 1.6 | 2.3 to 4.5 | 8.2, 9.5 | 9.2, 9.3 |
| of which inserts | 0.8 to 1.0 | 0.7 to 1.0 | 17.3, 19.1 | 18.5, 16.8 |
| Background, in those runs | 3.0, 4.3, 3.2, 3.0, 2.3 | 34\*, 35\*, 65\*, 3.0, 5.0 | 43, 23 | 11, 18 |
| Background, averaged from empty | 3.0 | 4.4, 4.2 | not run | not run |
| Peak memory, MiB | 610 | 2,040 | 305 | 1,240 |
| Bytes a nullifier on disk | 47.5 | 47.5 | | 55 |

\* These crossed a wave of merges; see below.

RocksDB's universal compaction changed little (31.8 and 11.3, one run at about 75 million). Ours
opened 500 million in 2.4 and 2.9 s on four cores, from a disk with the guest's cache dropped.
RocksDB took 0.7 and 3.5 s from memory.

**Chosen: the runs.** At 20,000 tx/s and 500 million they use about 0.15 of a core in all, against
0.8 or more. RocksDB alone would take over half of the replay thread's budget.

**What RocksDB does better.** It needs less memory, and its cost is flat: it meets the aim that
replay at 500 million be within 10% of that at 50, and ours misses it. Ours rises by 9% to 107% in
the pairs above (medians 5.3 and 7.6 µs), since a lookup probes more filters in more memory. We took
the store that is four times cheaper at either size.

## What went wrong on the way

- **GCC removed the prefetches.** Lookups first cost 7.2 µs a transaction, with 88% of the samples
  in that function on one load. The disassembly had no prefetch of the filter, which had stood alone
  in a lambda. Listing a batch's probes first and prefetching in a plain loop gave 2.9 µs (with
  Abseil's assertions turned off in the same step), and huge pages 1.0 to 1.7.
- **Filters in the heap** pinned the gaps between them: filling 500 million peaked at 3,410 MiB.
  With a mapping each it is 2,022.
- **Loading filters on one thread** took 5 to 11 s, of which 82% was the kernel clearing fresh huge
  pages in a virtual machine. Eight now load at once. The runs after that change were faster by more
  than that can explain (0.25 s at best), so the state of the machine's memory matters as much.
- **Merges come in waves.** Hashes are uniform, so all ranges of one depth fill together. At about
  500 million, 64 merges fall due at once: 30 to 60 s of one core. The wave at about 680 million
  will be four times that. Saving a checkpoint goes before merging, and lookups only meet a few more
  filters meanwhile, so nothing waits for it.

## Trying again for a flat cost

The aim was to hide the extra probes. Each record's filter blocks are now prefetched while the one
before it is judged and hashed, from a flat list of the runs on each path. Blocks fill a cache line,
which by arithmetic cuts false hits to a third. On a quiet machine, with the files in memory,
`2f9b57c` alternately with `eea4fa9`, in CPU µs a transaction (median and range of six runs):

| | 50 million | 500 million | More |
| --- | --- | --- | --- |
| Before, empty transcripts | 4.41 (4.21 to 6.42) | 4.97 (4.70 to 5.33) | 13% |
| After, empty transcripts (`--bare`) | 3.25 (3.17 to 3.62) | 4.17 (3.95 to 4.23) | 28% |
| After, a pool's three queries | 4.99 (4.47 to 5.87) | 5.49 (5.07 to 5.77) | 10% |

**The probes were not hidden.** Replay is cheaper at both sizes, but the gap is as wide as before. It
reaches 10% only because real transcripts add work at both. `perf` has the time on the prefetches
themselves, and issuing them in three lots for each record changed nothing (two runs, not kept). Our
guess is that they wait for nested page-table walks, so that only fewer probes would help.

A whole validator was also killed and started again, on four cores of a busy machine, after 100,000
real transactions on top of the filled store. Its archive held only those. It was ready in 0.36 to
0.52 s at 50 million nullifiers and in 1.8 to 2.6 s at 500 million (five times each, three with its
files dropped from the cache), and used at most 0.35 and 1.85 GiB.

## Only reasoned

- **LMDB** was not built. A B-tree of random keys dirties a 4 KiB page for nearly every insert.
- **One filter for everything** would make lookups flat, but must be rebuilt as it grows and saved
  or refilled at each restart, which per-run filters avoid. Refilling would read 4 GB of
  hashes at 500 million, and a hit would have to try every run on its path.
- **Keeping 16 bytes of a keyed hash** in place of the nullifier would save 1.6 of the 20.7 GB of an
  aged ledger. It was not worth turning "exact" into an argument.
- Filters take 3.4 GB for each billion nullifiers, so 4 GiB lasts about a day of unbroken peak. The
  next step would be to leave the deepest filters on disk, at one read for each probe.

## A fixed budget for filters

The last two points above were later overturned. At 3.4 GB of filters for each billion nullifiers, a machine of 16 GiB
would have stopped within its first year. Filters now get a fixed budget. Beyond it the fullest ranges lose theirs and
are merged until no two runs without filters overlap, so a lookup costs one read at any size. The validator starts
that read when the batch arrives. Entries keep the first 16 bytes of the nullifier: a repeat always has the same 16, so
none is accepted. [Storage](../docs/developers/storage.md#the-nullifier-set) has the mechanism. These were weighed and not built:

| Option | Why not |
| --- | --- |
| A table of pages in memory | 11 GB at 90 billion entries. A page's place follows from the hash instead |
| Dropping filters without merging | About 1.5 reads for each level of the tree, in place of one in all |
| Entries without positions | A fifth smaller, but a snapshot needs them to cut the set at a seal |

Measured on a quiet machine of 32 cores with a virtual disk, at bbf32da. Each run was
`bench/store/under-a-cap 2048 build/replay_bench DIR --replay 400`, in a cgroup of 2 GiB that also holds the page cache, with the
files first dropped from that cache. There were three runs of each column, in turn.

| | 50 million | A billion, 32 batches ahead | A billion, 2 ahead |
| --- | --- | --- | --- |
| Transactions a second | 29,945, 24,441, 25,304 | under 5,700, 6,102, 6,210 | under 5,700 each time |
| Disk reads a second | none to speak of | 33,000 to 38,000 | 32,000 to 33,000 |
| CPU of the replay thread, µs a transaction | 22 to 23 | 143, 144 | |
| Peak memory of the process, MB | 1,061 to 1,128 | 1,922, 1,909 | |
| Time to open, s | 0.10 | 0.43, 0.43 | |
| Disk bytes an entry | 33.3 | 31.1 | |

"Under 5,700" means that the run was stopped at 70 s, so it printed nothing. Its count of reads puts it at about 5,400.

So with lookups on disk the ceiling is about 6,000 transactions a second: three times the peak even if no requests
shared a transaction, but a quarter of the rate from memory. A transaction took 6.2 reads. I had guessed that the benchmark's
two batches of read-ahead were the limit. Sixteen times as many gained about a tenth, so they are not, though 32 is now its default.
The replay thread was busy for nine tenths of the run, so the limit is its CPU, at 20 µs more for each lookup. We suspected that
each lookup opens and closes a file. With 20 million nullifiers, no filters and no cap, on a loaded machine, that was 18% of the thread,
reading the pages 15% and waiting on locks and for other threads 16%. Keeping every run open would thus gain a fifth at most,
for a descriptor each, and was not built.

The process stayed under 2 GiB, but only just. The benchmark's seals of 5,000 transactions fill the window of
request keys as 20,000 a second would, and the run at 50 million shows that about 0.9 GB is not filters.
Filling the billion in bulk took 781 s and 2,285 MB, without the cap and beside other work.
