# Back towards 20,000 transactions a second

## The problem

With one request in each transaction, format 2 carried 16,700 a second on 60 validators of 4 cores, where
release 0.1 carried 20,000 with a commit p99 under 250 ms. Coded history came after that run, and a
profile of seven validators put it at about 15 µs a transaction, which would be 0.3 core more.

## What changed

- [Signers add up a batch's ciphertexts](batch-sums.md).
- **Coding gives way.** Its share of a core shrinks as the ledger's rate uses up the cores, to a sixteenth of a
  core. By arithmetic it falls behind from about 12,000 transactions a second, and whole seals then take disk
  until the flood ends. A rebuild does not give way. We did not measure a run without this.
- **The log keeps ten spare segments**, since it now drops six or more at once.
- **The table of request keys** has buckets of 15 slots that vector code searches.

## The table

We had blamed memory. But fetching 64 random cache lines from 512 MB takes only 0.5 µs here, against the
table's 5 or more. The rest was comparing slots one by one, and waiting for a second bucket that nothing had
fetched ahead. These are ms of CPU for each seal of 5,000 transactions, for the table alone, on a shared
machine at a load of over 100:

| Table | While it fills, in the first 16 s | Afterwards |
| --- | --- | --- |
| Five slots in a cache line | 36 to 67 | 24 to 31 |
| Fifteen in three lines, in 128 shards on huge pages that grow at once to the size that the rate needs | 7 to 167 | 10 to 28 |
| The same, but each shard doubles from a size of its own | 11 to 113 | 10 to 37 |
| **The same in 1,024 shards on the heap** | 21 to 52 | 15 to 24 |

The second was the cheapest on average, and we took it to 60 machines first. There its shards all grew within
a few seconds, and replay fell up to half a second behind. A fresh page costs those virtual machines several
microseconds, so even growth matters more than the total. The two with huge pages were not committed.

Checking only the keys that are newer than a transaction's root would shrink the part in use tenfold. We
only reasoned about it. After a failover or under overload many roots are old at once, so the rest must be as
quick to search, and it would weaken a second line of defence for exactly-once.

## On 60 machines

Each run offered 20,000 a second from a cold start, on a young ledger, and every answer was right. The third
was on another set of machines, with a round trip of 2 ms in place of 1.

| Version | Carried | In the last 10 s | Commit p50; p99, ms | Validators' CPUs |
| --- | --- | --- | --- | --- |
| The second table, 30 s | 19,001 | 21,941 | 183; 1,436 | 76% |
| The same with a malloc that keeps its memory, on huge pages. The leader changed once | 17,259 | 16,145 | 182; 1,806 | 71% |
| The last table, and [wallets that give way less](pacing-by-the-ledgers-rate.md), 40 s | 18,905 | 21,600 | 381; 2,978 | 86% |

So the ceiling is about 21,500, and the wait still misses 250 ms. The first seconds carry only 11,000 to
14,000 a second, while each validator touches over a gigabyte of fresh memory for its table, bodies and log.
The backlog of those seconds then keeps the ledger at its ceiling for the rest of the run, where a fifth to a
third of all envelopes are answered `busy`.

At the ceiling a follower spends 1.2 to 1.5 cores on proofs, 0.4 to 0.55 on replay, 0.3 on voting, 0.2 on
unpacking, 0.2 on merging nullifiers, 0.2 on HTTPS and the log, and 0.65 on the virtual machines' network
tunnels, whose cost follows the bytes. About half of replay is still the table and its fresh pages.

Not tried: touching that memory at the start, which would cost every idle validator a gigabyte; fewer keys,
which [four cores cannot afford](note-choice.md#the-sizes); and one encoding of a body for all peers, since all
copying on the voting thread is under 0.04 core.
