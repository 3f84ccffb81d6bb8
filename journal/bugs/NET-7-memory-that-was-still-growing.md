# Memory that was still growing (NET-7)

In a soak of 26 minutes at 20 transactions a second, validators grew from 25 to 61 MB, a group's followers from 9 to 41, and a host from 52 to 72. In six minutes at full size a relay grew from 0.92 to 1.41 GB.

## What we did

We played 200 requests a second for 30 minutes on seven validators that coded their history, with a relay, a host of 100 members and a group. Every process ran under jemalloc's heap profiler, and we compared each one's last profile with one from the first third.

| Part | Anonymous memory after 5; 15; 30 minutes, in MB | What had filled, or still grew | Its bound |
| --- | --- | --- | --- |
| A validator | 80; 71; 75, with peaks of 106 during merges | The feed's seals | 256 seals, or 48 MB |
| | | Nullifiers that await a checkpoint | A run's worth, or 4,096 seals, which is 17 minutes at least |
| | | The marks of entries | 4,096 |
| | | **The nullifiers' filters, by about 4 MB in 20 minutes** | `filter_memory_mib` |
| A relay | 119; 124; 121 | The feed's seals | 1,024 seals, or 384 MB |
| A group's follower | 29; 38; 45, as a saw between 35 and 51 | Its log, which is cut every seven minutes at this rate | Twice 16 MB |
| A host | 224; 224; 229 | The prints of its stores' pages, by 1 MB in 20 minutes | Eight bytes for each page of a store |

**We found no leak.** The first soak was so slow that no cache filled before it ended. The largest growth in the host's process was the benchmark's own record of commits.

Two things do grow with what is stored, by design. The filters take about 20 bytes for each transaction, so an hour at the target's peak adds about 100 MB to a validator, until they reach their budget. A store's prints are a five-hundredth of its size.
A relay's caches together may hold 900 MB, so the manual's 1 GiB was too little, and it now says two.

A second run used the production allocator, three validators and 120 requests a second, and was stopped after 35 minutes. Validators rose from 62 to 86 MB between checkpoints, and fell back to 65 at one. The relay stayed at 74 from the fourth minute, and one follower sawed between 33 and 47.
Two figures had not levelled off. The other follower went from 37 to 59 in the last ten minutes, and the host's process rose by about 1 MB a minute to 253, with the benchmark's records in it. That run had no profiler.

A third run had a host of 100 members on three real processes, at 150 requests a second for 19 minutes, with the production allocator. Their anonymous memory, in MB:

| Minute | 1 | 2 | 4 | 7 | 11 | 15 | 19 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The leader | 165 | 325 | 361 | 378 | 378 | 390 | 389 |
| A follower | 106 | 250 | 279 | 297 | 295 | 306 | 301 |

So both fill within seven minutes, and then gain under 1 MB a minute, with none in the last four. SQLite's cache of a main store or of the mail holds up to 32 MB and fills slowly, which would explain the slow rise of the second run. We did not confirm that.

## The test

`Memory.LevelsOffOnceTheCachesAreFull` measures what ending a leader and a far origin frees, after 300 seals and after 700. It would notice 60 bytes more for each seal. A relay, a host and a group have no such test, and the hour at full size has not been run.

## An hour across regions

We played 902,007 requests in an hour on nine validators and five relays in five regions, at 99b7d66f, with the peak moving every six minutes and history being coded. Every answer was right. These are the highest anonymous memory of any such process in each ten minutes, in MB.

| Part | To 10 minutes | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- |
| A validator | 169 | 167 | 177 | 182 | 191 | 174 |
| A relay | 129 | 123 | 98 | 132 | 123 | 96 |

**Validators and relays level off.** That is at an eighth of the target's rate.
The benchmark's processes with wallets did not. Each grew during its region's peak and not otherwise, by 250 to 350 MB in the first and by 70 to 160 in the second. A wallet's cache of pages may take 32 MB, and those processes also keep a record of every request.

## Wallets' caches

At full size, a machine with about 500 wallets rose from 2.4 to 3.4 GB in 21 minutes. In the hour's run such machines rose from 2.4 to 6.0 GB, which is 11.7 kB for each request, and gained 23 MB a minute even while their region was quiet.
We ran ten light wallets, ten full ones and two banks for ten minutes under heaptrack, with about one request a second for each. This is the heap at its peak, in MB:

| | Before | With the change below |
| --- | --- | --- |
| SQLite's caches of pages | 130.2 | 16.8 |
| The indexes of recent seals, which the wallets share | 13.3 | 11.0 |
| Light wallets' views of recent seals | 3.0 | 2.4 |
| All | 172.4 | 54.5 |

**It is a bounded cache, and no leak.** The cache keeps every page that a wallet writes, which is about 10 kB for each request, until it has 32 MB. A quiet wallet takes days to get there, and 500 would take 16 GB.
We infer that the growth in quiet hours is the same, from the rows that following the ledger writes. We did not trace that part.

A store that has taken over ten seconds to fill its log now empties its cache after the checkpoint. It then reads a few dozen pages again, once for every 500 that it writes. A busier store keeps its cache, and fills it within about half an hour. Hosted stores always had 64 pages.

With that, the heap's peaks in each two minutes from the third on were 50.2, 51.4, 53.5 and 53.1 MB. The benchmark's own record, of about half a kilobyte for each request, is in those. The p99 was 1.087 s against 1.095, and the drivers took 135 s of CPU against 124. Those are single runs on a busy machine. **No hour at full size has had this change.**
