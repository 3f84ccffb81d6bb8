# What a transaction costs a validator

## The problem

At its ceiling of 21,500 transactions a second, each of 60 validators spent 63 µs on a transaction apart from proofs and the tunnel. The target is 30. One machine cannot verify that many proofs, so the
cost had been profiled only on sixty. `bench/validator/carry` now stands in for the other origins, and sends signed bodies of 24 records to real validators, over TLS and with real disks.
It measures a follower from a cold start. It leaves out that validator's sixtieth of the envelopes and signing, the sending of its own bodies, and the feed's readers.

## The roofline, and the profile

The roofline was put at 12 µs: to decrypt, hash and write 3,200 bytes, and to look up six nullifiers and 64 request keys. That is too low for the present formats, which hash each transaction three
times, for its body's id, its own id and the seal. Hashing alone is about a sixth of the profile.

On a quiet machine of 32 virtual cores, at 20,000 a second for 20 s, a follower used 52.1 µs before this work: 21.1 for replay, 11.4 for unpacking, 11.0 for voting and its connections, 4.7 for the log and
3.1 for the archive. The table has shares of its profile at 12,000 a second. Both programs ran side by side on a busy machine, twice, where everything costs nearly twice as much.

| Share of a follower's profile, % | Before (`dca87bc`) | After (`2bd14b1`) |
| --- | --- | --- |
| The kernel: sockets, the disk and waking threads | 26, 28 | 26, 26 |
| The kernel: fresh pages | 4, 4 | 8, 10 |
| Request keys | 17, 17 | 10, 10 |
| Hashing | 14, 14 | 17, 16 |
| Allocation and copies | 15, 14 | 14, 14 |
| Nullifiers and their merges | 4, 4 | 4, 4 |
| Decryption | 3, 3 | 3, 3 |
| Everything else | 13, 13 | 14, 14 |
| **CPU µs for each transaction** | 95, 104 | 80, 91 |

## Each change

**Request keys** were a sixth of the profile. The table held whole keys, so each of the 64 lookups fetched three cache lines from 500 MB of small pages. Now each seal's keys are only appended to lists, and
an index of 16-bit prints says which list to search, which is needed for under 1% of transactions. This is the table alone, for 96 seals of 5,000, side by side on a busy machine:

| Table | µs for a transaction, while it fills | Afterwards | MiB |
| --- | --- | --- | --- |
| Whole keys | 14.3, 15.4 | 8.6, 11.4 | 520 |
| Prints, doubling as they fill (`b33aadf`) | 11.4, 10.0 | 4.0, 5.9 | 405 |
| **Growing straight to what the rate needs, at most sixfold** (`d3b1e93`) | 8.5, 7.1 | 4.5, 4.5 | 420 |

The worst seal took 93 to 138 ms with all three, and a fifth of the last one's time is the kernel's clearing of fresh pages.

**The log** now goes around the page cache, with one copy less (`f658adc`). Its thread fell from 4.7 to 3.3 µs. With the first of the new tables, a follower fell from 52.1 to 46.6.

**Allocators** were tried on that build, in one run each, and runs differ by about 2 µs:

| Allocator | µs | MiB | Page faults, thousands |
| --- | --- | --- | --- |
| glibc | 46.6 | 1,117 | 299 |
| glibc, keeping its memory; the same on huge pages | 49.6; 51.2 | 1,126; 1,224 | 253; 20 |
| mimalloc | 48.9 | 1,095 | 647 |
| jemalloc on huge pages | 40.7 | 1,476 | 46 |

Only jemalloc gained, for a third more memory, and we left it. The program now links mimalloc for other reasons, and that gives pages back so soon that a follower takes more faults than before. With
`MIMALLOC_DECOMMIT_DELAY=3000`, one pair of runs had half the faults, 6% less CPU and 7% more memory.

**Larger batches.** With [a truer cost for each body](couriers.md), four cores at 20,000 a second make a batch every 72 ms in place of 31. By arithmetic that saves a third of a core, mostly in the tunnel.

## Wrong guesses

- We expected the index on huge pages to make lookups nearly free. Each still takes tens of nanoseconds, mostly in the instruction that prefetches. Perhaps the host maps the memory in small pages.
- We expected page faults to matter by their number. Cutting them fifteenfold gained nothing, since the same bytes are cleared either way.

## Not built

- Taking `sums_of` off the voting thread. Only two validators of 60 run it for a record, so it is under 1 µs a transaction. It must also keep every check of shape, or one lying origin could spoil a total.
- Hashing a body once. Its id could cover its records' ids in place of their bytes, but that changes what logs hold and what peers of the release before sign.
- Sending each validator only what replay needs. That is for when bytes are the limit, and they are under a third of the cost.

## What is left

**The target of 30 µs is missed.** The changes save about a seventh, which leaves about 45 on the quiet machine, and a follower held 1,117 MiB there. No one item is now over a sixth, apart from the kernel.
By arithmetic, four cores then carry about 28,000 a second: 67 µs for proofs, 30 for the tunnel and 45. Coding would add 15, so it still gives way, and falls behind at that rate. Each validator computes and hashes all 60 shards in
order to agree on them. Having each compute only its own is the next design to try.

Sixty validators on one machine also miss, at `--rate 1300 --zipf 0.3`. In one run each, the p99 was 5.2 s before, 3.2 s with the truer costs alone, and 4.9 s with couriers. The target of 1.25 dates from a benchmark whose wallets
shared a feed. Now the 3,040 wallets and their relays take 10 cores, and proofs 5, so the machine was 84% busy or waiting for its one disk, and commits took 440 to 670 ms at the median. We did not find at which stage they wait.
Couriers may cost more than they save there, since loopback's packets are cheap. One run each does not settle that.

## Traces

Seven validators played 600 transactions a second on one shared machine and disk: young, while coding 3 million notes, and with 1 MiB of filters and the runs kept out of the page cache. Each ran once, so
the stages show where the time goes, and not how much it would be elsewhere.

**With few filters,** the p99 of the `replay` stage grew tenfold, and that of `log_sync` by half. Replay slept 541 times a second in place of 372. So it waits for reads that began when the body arrived and are not back when it commits. Its CPU time also doubled,
and the helpers used as much again, since each lookup opens its file once to read ahead and once to read. Keeping those files open, and reading ahead for the origin's own first look, are not built.

**While history is coded,** checking proofs was no slower, and replay little. The p99 of the leader's `commit` stage tripled, and that of `log_sync` grew by half. Coding took a sixth of a core, and five times the page faults. So the delay lies in reaching a
majority of disks, which fits every validator coding the same segment at once, and writing its shard beside the log. On one machine we could not tell the disk from the cores. Staggering the validators' coding is not built.

**Proofs made again on aged ledgers.** We could not make this happen. Release 0.2 made none again in 12 s over 1.5 million owned notes on one machine, and the three published runs at `962902a` made none of
their 180,000 again over 50 million. An earlier aged run made 548 again, and in it five banks [fell a minute behind the feed](own-feeds-on-sixty-machines.md#on-sixty-validators), which is longer than a root lasts. So a late feed is the likely cause, and not the age.
The benchmark does not count them by reason, so that is not proved.
