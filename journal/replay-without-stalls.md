# Closing a seal without stopping replay

## The problem

Every receipt waits for replay. On 60 machines at 19,400 tx/s the replay thread took 16 µs a
transaction, against 4 in `replay_bench`, and the `replay` stage averaged 26 ms. Four times a second
the thread stopped for 27 ms or more to encode, hash and write a seal of 9 MB.

`perf` of a real validator on one shared machine, at about 5,000 tx/s, put a quarter of that thread in
system calls, where it wrote the archive, and about 14% in two hash tables: each nullifier went into
the draft's table, and at the seal into the store's. The benchmark had no archive and no transcripts.

## Options

| Option | Outcome |
| --- | --- |
| Close the seal on another thread | Not built. The next seal names this one's hash, so the ledger's head would have become asynchronous |
| **Encode and hash each record as it commits** | Built (`333b8bb`). A file's hash now takes its count last, and the scan file has its rows first |
| Send receipts before closing | Not built, since closing no longer takes long enough to matter |
| **Add nullifiers to the store as they commit** | Built. `absorb` takes unsealed ones back, and a checkpoint is cut only when there are none |
| **Write the archive on its own thread, with `O_DIRECT`** | Built. Seals wait in memory, where they can be read |
| Another allocator | jemalloc, mimalloc and huge pages in glibc showed no gain on this thread, in one noisy run each |

After those changes two fifths of a real validator's replay thread was in Abseil's hash set of unsaved
nullifiers: 17 MB in small pages, and cold between batches. A table of 4-byte slots on huge pages
replaced it (`749d865`). The real validator was not profiled again. In `replay_bench` on the shared
machine the two were 6.89 and 7.25 µs against 6.85 and 6.25.

## Measured

On a quiet machine, commit `2f9b57c` alternately with `eea4fa9`:

| | Before | After |
| --- | --- | --- |
| Longest closing of a seal of 5,000, CPU ms, 24 runs | not in this benchmark | 0.39 to 0.95 |
| Replay with empty transcripts at 50 million nullifiers, µs, median of 6 | 4.41 | 3.25 |
| The log's syncs at 20,000 tx/s (`log_bench`), p99 in ms | 1.79, 1.47, 2.66 | **3.70, 3.91, 4.16** |
| Their maximum | 8.8, 5.9, 5.5 | 9.6, 25.0, 8.3 |

A real validator on the overloaded shared machine spent about 21 µs a transaction on replay before, at
3,950 tx/s. The one run after `333b8bb` reached only 1,700 tx/s under a load average of 80, so the two
cannot be compared. Nothing here was measured on 60 machines.

## Wrong guesses

- We expected direct writes of 1 MiB to be kinder to the log than one write-back of a whole seal. The
  median is the same and the p99 is 2 ms worse, perhaps because more syncs meet a write in flight. We
  kept them for the kernel's time, which was the largest item in the profile: the archive thread then
  showed no page faults and under 1 µs for each offered transaction. Smaller pieces were not tried.

## Only reasoned

Merges now leave 2 s between them, unless a range has six runs when a checkpoint is due, and run at
the verifiers' priority. At 27,000 tx/s about one falls due every 3 s.
