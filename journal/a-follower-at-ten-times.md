# A follower and a leader at ten times the peak

The target was 30 µs of a follower's CPU for each transaction, against a floor of 12, and 30,000 a second while history is coded. **The first is missed, at 41.** [The round before](validator-cpu.md) has the method.

## Measured

`bench/validator/carry --rate 20000 --seconds 18` ran from a cold start on a quiet 32-core machine, in turn with release 0.4. Sampling is left out. The 70 µs of an earlier measurement were on a slower machine.

| CPU µs for each transaction | 3e96f673 | e0524592 | The same without warm memory |
| --- | --- | --- | --- |
| **In all** | 48.4, 53.1, 49.8 | 37.6, 41.5, 40.7 | 42.4, 50.7 |
| Replay | 18.3, 20.7, 19.3 | 11.0, 12.2, 11.9 | 13.2, 16.6 |
| Unpacking | 9.8, 10.3, 9.8 | 8.5, 9.1, 9.0 | 8.6, 9.7 |
| Voting and its connections | 8.5, 9.2, 8.6 | 8.0, 8.9, 8.6 | 8.9, 10.7 |
| The log | 5.9, 6.2, 5.9 | 5.1, 5.8, 5.8 | 5.1, 6.0 |
| Seals and the archive | 4.3, 4.7, 4.4 | 3.2, 3.5, 3.3 | 3.6, 4.2 |
| The cache of rows, which is new | | 0.9, 1.0, 1.0 | 1.2, 1.3 |
| Page faults, in thousands | 615 to 660 | 71 to 79 | 650 |
| MiB | 1,073 to 1,122 | 1,558 to 1,610 | 1,244 to 1,271 |

## Each change

Only warm memory was timed by itself. The other gains are read from the threads that each change touches, so they are rough.

| Change | Gain, µs | Notes |
| --- | --- | --- |
| Warm memory: a GiB is touched at the start and kept, and the rest is kept for 10 s in huge pages | 5 and 9 | It moves the cost to before the load, and costs 300 MiB under load and a GiB when idle |
| Format 3 makes a transaction's id, its batch's hash and the detail file's hash from its leaf's digests. A batch's blank addends are skipped | About 5, nearly all in replay | Unpacking gained only 1, since format 3's leaf hashes the boxes that format 2's did not |
| A sync is read back by CRC-64 | Under 1 | CRC-32C would not do: records that end in their own CRC-32C all have the same one, so a stale record would pass |
| Each validator codes only its own shard | Coding takes 3.5. It was put at 15 among 60 | A description then has hashes of the first `k` shards alone. Nobody else computes a shard, so its maker decodes it again |

On a loaded machine, one profile had 35% of all time in the kernel's clearing of fresh pages, and that validator fell behind. The last round had concluded that page faults do not matter, since huge pages alone gained nothing. The cost is in the bytes, so only reuse helps.

## Two tables had missed the warm memory

At 10,000 a second, a profile showed replay stalling for 10 to 27 ms, again and again, between 7.6 and 11.7 s after a cold start. The shards of the request keys' table then pass 1.5 MiB, above which an array got a fresh mapping of its own. So did the index of unsaved nullifiers.
Every validator reaches that point together, and the [third trial's spell](ten-times-on-many-machines.md#the-third-trial) fell in those very seconds. We have not shown that it was the cause.

Both tables now lie in the warm heap. These runs of `carry --rate 10000 --records 3 --seconds 14` took turns on a heavily loaded machine, so they give only CPU time.

| The replay thread | Before (a4ab5e89) | After |
| --- | --- | --- |
| Time on fresh pages, ms | 214, 159, 233 | No sample in any run |
| µs for each transaction | 18.3, 15.5, 16.1 | 16.9, 15.5, 14.4 |

Filters keep their own mappings, since they live long, and no commit waits for the thread that makes them.

## What is left

No function is over a twentieth of the profile. Request keys take about 4 µs for 66 random cache lines, SHA-256 about 4, allocation 3, and copies 3. The kernel has most of the rest, for sockets, direct writes, reading them back and waking threads.
The floor of 12 counts no read-back and no waking. We listed the copies that could go, in the log's record, a seal's rows and the link's buffer. They come to about 3 µs, or 0.03 of a core at the target, so we spent the time on [the wait](the-commit-at-ten-times.md).

With three records in a body, as among 60 validators, the thread that votes also unpacks, and takes 28 µs for each. Of that, 23% is the kernel, 20% SHA-256, 14% decoding the sums, and 14% allocation. Halving any one would save about 0.03 of a core.

## While history is coded

Seven validators carried 30,000 a second for 28 s, with the follower on four cores and a real disk, and five others in memory. In three runs all committed, and the follower used 1.4 to 1.6 cores, or 43 to 49 µs each.
That leaves out the 2 cores that its share of proofs would take. **Coding fell behind:** 35, 35 and 24 seals were coded, where about 50 were due. Among seven, a step of coding was only 196 kB, against 1.3 MB among 60.
We took that for the cause, and a step is now at least a MiB. But a run of 36 s on a busy machine then coded 45 seals of about 80, so it was not the whole cause. Coding also rests as long as each step took, and shares its thread with merges.
On 60 machines at 9,900 a second it kept up. Falling behind costs no disk until it passes the cache's 67 million rows.

The stand-in never slows down, so on a starved machine it floods validators that would answer `busy`. Several such runs ended with a follower that was not ready. In one it reported no ledger at all, and we had not kept its log.

## The leader of 60

With 60 real validators on one machine and 500 bodies a second, the leader used 0.55 of a core and a follower 0.36, in one run. The leader sent 14 Mbit/s. That work is for each entry, and entries are 11 ms apart at any higher rate too.
An entry has 32 bytes for each body, so by arithmetic the 3,200 bodies a second of the target add 48 Mbit/s to the 270 of its own bodies. At 20,000 transactions a second there are fewer bodies.
The leader co-signs nothing, which spares it a third of a core at the target. On 60 machines at 10,000 a second it used 2.6 cores, as the mean validator did.
