# Long work beside a colleague's draw

One loop answers all of a wallet's clerks. The goal was that, with a million entries of history and 200,000 rows
awaiting approval, no long action adds 50 ms to a colleague's draw, and the wallet stays under 300 MB.

Each earlier fix had been measured alone, and each had a way of its own to pause: 25 ms between a file's slices, twice
the time taken in a walk, 2 ms in a list, 5 ms in an export. Each was modest alone, but together they had no bound, and none
looked at the client or the disk. So we first wrote `bench/service/beside_a_colleague.py`, which does every action on one
wallet, and then went through every route.

## Figures

One run of each commit, side by side on 16 cores each of a quiet machine of 32 virtual cores, with three validators. Before is dca87bc,
which already had the earlier fixes. After is c672894, which also has a new planner and mimalloc. Proofs take 5 ms, so that a stall is not
hidden. An idle wallet answers the colleague in 15 ms at the median and 21 to 30 at worst, and the table gives what was added to those.

```
PLEDGER=build/pledger PYTHONPATH=tests/api:tests /usr/bin/python3 bench/service/beside_a_colleague.py
```

| Action | Added to the median, ms | Added to the longest wait, ms | Peak memory, MB |
| --- | --- | --- | --- |
| Export 200,000 payments, at the bank | 2 → 2 | 59 → 21 | 105 → 91 |
| Stop their line, at the borrower | 1 → 11 | 3,577 → 31 | 419 → 111 |
| The same, at the bank | 2 → 10 | 3,313 → **183** | 230 → 96 |
| Preview 200,000 rows | 0 → 3 | 30 → 28 | 465 → 196 |
| Upload them for approval. They wait from here on | 7 → 2 | 332 → 27 | 478 → 251 |
| Poll that file and the metrics | 2 → 0 | 144 → 13 | 449 → 252 |
| 250 event streams from the start | -1 → 0 | 72 → 34 | 485 → 257 |
| Searches, some abandoned | -1 → 1 | 42 → 27 | 485 → 254 |
| Preview a cell of combining accents | -1 → 0 | 27 → 16 | 485 → 265 |
| Two statements, read slowly | 1 → 0 | 154 → 31 | 1,794 → 256 |
| A whole statement | 0 → 1 | 254 → 40 | 1,636 → 261 |
| A statement for an auditor | 0 → 2 | 56 → 35 | 1,351 → 264 |
| List the file's waiting rows | 4 → 3 | 45 → 38 | 1,291 → 260 |
| Its result, as CSV and as a workbook | 3 → 2 | 54 → 36 | 1,313 → 285 |
| Backup | 1 → 0 | 32 → 2 | 1,313 → 269 |
| Restart, and count the file again | 1 → 1 | 104 → 20 | 260 → 219 |
| Rebuild from the seed | | | 375 → 150 |
| Files of 800,000 draws | 100 → **152** | 347 → **231** | 231 → 144 |
| A file of 6,000 rows that draw and repay in turn | 2 → **196** | 212 → **198** | 129 → 57 |
| A file of 200,000 payments | 72 → 6 | 412 → **134** | 273 → 149 |
| Approve 100,000 rows | 52 → **174** | 244 → **232** | 265 → 225 |
| Reject 50,000 | 38 → 22 | 133 → **87** | 265 → 154 |
| Withdraw 50,000 | 48 → 26 | 128 → **89** | 265 → 147 |

Memory is that of one process, so a line includes what earlier ones left behind. It stays under 300 MB throughout.

The wait is under 50 ms for every action that makes no transactions, and misses for those that make thousands. There, 5 ms proofs let
transactions start up to 200 times as often as real ones could. In a profile of the approvals, planning took about 60% of the
loop, most of it in judging the line again for each start. We did not profile the stop at the bank, which enters 2,048 returns at a time, and we measured
none of these with real proofs.

Three medians became worse, and the file of payments took 56 s in place of 35, while the revolving file took 2 s in place of 23. We have not
separated the causes. The revolving file's median had risen before the new planner came, so the feeding of files in slices is a suspect.

## One slicer

All long jobs queue their slices in one `Slicer`, which rests for twice as long as each slice took. A slice is about 128
rows. A slice for a call is dropped once its caller has left, and waits while the client has 256 KiB still to take. A slice
that writes waits while the store has 128 KiB unsaved, since the loop's own reads wait while a batch is applied.

We did not move this work to other threads. Most of it looks requests and payments up in state that the loop owns, and
a copy or a lock would cost more than the turns do. What needs no such state does run on workers: parsing an upload, and
writing a statement's text or a workbook.

The event streams keep their own budget of entries and bytes a second on top of this, since their cost is mostly TLS on the
HTTP threads, which the slicer cannot see.

## One stream

A channel holds each chunk until the client's socket has taken it, and the writer keeps a weak pointer to the chunk. We
first planned a callback for that moment. It would have run on an HTTP thread, perhaps while the wallet's loop was being destroyed,
and it made a cycle of owners through the call. Looking every 5 ms needs neither. A group's forwarder looks in the same way, and
tells the leader of each chunk.

A stream used to end cleanly whenever its owner let go of it. That would pass half a statement off as whole, so it now breaks
off unless it is ended. Our first version broke it off only when the call was destroyed, and a test on a full disk found it
hanging, since a waiting read still held the call. A member of release 0.2 ends every stream cleanly and reports nothing, so the leader sends it a
download whole. We checked both mixes of 0.2 and 0.3 on real processes, once.

A statement gave each payment its status at the period's end from a map of all the period's answers, which needs a first pass and
grows with the period. It now takes that from the payment's own row, which has the time of its decision.

## Stopping a line

A stop rewrote five rows for each undecided payment in the task that read it, at the bank and at the borrower. The payments must all count
as returning at once, or an acceptance could pass. Working the status out at each read would have been constant time for a stop, but
not for a cut, whose result depends on the payments that were open at that moment. A member of 0.2 could not have read it either.

So memory changes at once, and the store gets one row for each unbroken run of payments. Their own rows are rewritten in slices, and a
restart applies the runs that are left. If a member of 0.2 takes over in those seconds, it sees some of the payments as still awaiting.

## Memory

We had guessed that streaming would be enough. With it, the benchmark at 400,000 entries still reached 429 MB. We made three changes:

| Cause | Change |
| --- | --- |
| A row that awaited approval took 1,020 bytes, much of it map nodes and three copies of its reference | B-trees, a record as its own key, and no copy of a file's row: about 760 |
| A thread that had read one large file kept what it had freed | The wallet gives freed pages back at once. With mimalloc, 200,000 waiting rows take 195 MB in place of 234 |
| A rebuild, which reached 270 MB, read seals faster than the disk took their history | The feed waits while 2 MiB is unsaved |

These figures are from a busy machine, where the three together gave 279 MB, with glibc's allocator. A file's payments were also followed in a map of whole rows, which every poll
walked twice on the loop. They are now followed by their index, in slices.

The feed's wait depends on how many entries the member has, as the time to apply them always did. The wallet reads 64,000 rows ahead, so a relay can
see no more than that a rebuild is slow over such a stretch. That was a leak, and the feed [no longer waits](fetching-apart-from-applying.md).

## What is still whole

- An upload is parsed whole, which takes about 100 MB for 200,000 rows, for a second or two. Two may be parsed at once. On top of 200,000 waiting rows, that passes 300 MB.
- A workbook's result is made whole, in about 30 MB, since the library writes only files.
- One call approves or rejects up to 1,000 requests in one task, since all are decided or none.
- The commands hold a whole statement in their own memory.
