# Fifty million notes that are really in the wallets

## The problem

One target holds the p99 to 1.15 s when all 50 million notes are unspent in 3,040 wallets. Filler
belonged to nobody, and a genesis of 16.7 million openings would be one act of over 20 GB, which no
machine can be sent. Each validator had to make the same ledger by itself in two or three minutes, and
each driver had to get 250 wallets ready in about two. Even on plain filler, a driver spent 35 to 75 s
fetching and hashing before every run.

## Options

Only the chosen ones were built.

| Question | Options | Chosen |
| --- | --- | --- |
| Where the value comes from | An empty genesis with filler that opens balances would leave the pool's capacity and its encrypted total wrong | Filler spends the opening notes and cuts them again. One genesis serves both kinds of history |
| Whose transactions | A grant needs a key exchange for each pair, and scanning for each counterparty | The member's own, three notes a row |
| How wallets get them | Each restores: 16 GB for each of 250. Or the benchmark writes their tables, which copies the store's format and skips the follower | The driver makes the rows, and each wallet's follower finds its own by tag. [Prepared stores](own-feeds.md) have since replaced that |
| How a driver starts sooner | Keep the frontier, or ready wallets, from the last run. A driver's parties change with the workload | It makes the rows and fetches one seal, whose signed root checks them. Nothing is kept |
| The values | Equal notes are the worst case. Values like 1/k would pass, since five notes then hold a quarter | The workload's own law, with half as change. The spread is an option |

The values use integers only, since `exp` may differ in its last bit between processors, and one
differing cent would give a validator another ledger.

## Measured

50 million notes and 3,040 parties, on four pinned cores of a machine with a load average of 70 to 90
on 32. One validator, with its 20 GB in memory and not on a disk; one driver of twelve. One run each.

| | Plain filler | Owned |
| --- | --- | --- |
| `pledger age`: elapsed, CPU, memory | 69 s, 115 s, 2.2 GB | 65 s, 174 s, 2.8 GB |
| The driver is ready after | 8 s | 68 s |
| The driver's memory, and its wallets' disk | 0.4 GB, 9 MB | 5.4 GB, 2.3 GB |

That driver then played its share of 60 s at 2,000 requests/s with roomy limits, while the other eleven
shares were not played. Of 9,713 requests, 4.0% took a second round of proving or more: p50 1.01 s,
**p99 2.24 s**, maximum 3.50 s. A separate run of 250 such parties on three validators had a p99 of 2.26 s,
with every answer checked. So the target is missed in a run of 60 s: a quiet party's first request is
often larger than its five largest notes. [Note choice](counted-notes.md) has the planner's side.

## What it found

- **The planner collapsed.** It took a hoard for a side that was running out, and merged everything:
  21,457 housekeeping proofs for 390 requests, and a p50 of 12 s.
- **Wallets were ready with most of their notes unwritten**: 0.4 GB of 1.8, which would have been written
  during the run. A driver now waits for its stores.
- **The disk threads were the largest cost**, where I had expected hashing. Notes had little-endian keys, so
  each new one dirtied a page of its own. With big-endian keys, 250 wallets took in 4.1 million notes and
  wrote all of them for about 37 s of CPU in those threads. Before, they had used 68 s and not finished.
