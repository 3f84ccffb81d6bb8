# Ten thousand wallets in one process

## The problem

Most exporters have no server. A wallet that someone ran for them took a process, a port, 25 threads, 30 MB and its own copy of the feed.
The aim was 10,000 on 8 cores and 8 GB, started in 30 s, with a p99 within 50 ms of lone wallets' at 1,000 requests a second.

## One reader, and mail

| Option | Why not, or why |
| --- | --- |
| Share the feed, and let each wallet apply each seal | 40,000 steps a second while nothing happens, and no wallet could ever close |
| A closed wallet catches up as a light one does | Its first clerk would wait for 8 bytes of every row that it missed |
| One store for all members | One damaged page would stop everyone, and a member could not take its store away |
| **The host keeps each member's rows, and the nodes that lead from them to any later seal** | A wallet that wakes takes its rows and at most one node for each level, and fetches nothing |

Only the last was built. Above the follower a hosted wallet is the code of a lone one: the same `Service`, `Wallet`, store and page.
We meant to go further, and run a lone wallet as a host of one. But a host reads every detail file, which is about eight times the bytes, and has no light mode, group or bank.
A lone wallet would have paid that, or the host would have gained three special cases, to remove 170 lines of `service/server.cpp` and `runtime.cpp`. So those stay.

| Part | A lone wallet and a host |
| --- | --- |
| Routes, page, clerks, contracts, judge, outbox, link, store, the making of a backup, the listener, renewals and the start of the process | One code. The service asks whether it is hosted for its sessions, probes, log, shared workers and backups |
| Fetching and checking seals, the key ring, the sparse tree and the bookmark | One code, which a host runs once for the feed |
| The follower | Two. A hosted one takes mail, in 290 lines, of which about 15 on confirmations and recoveries resemble the other's |
| Threads, reopening, the provers' queue and the timing of backups | Two, since a host's are shared and its wallets sleep |

## What the first full run showed

Three hosts of 8 cores each had 6,667 members and 630 requests a second, beside 9,900 transactions a second. Their p99 was 20 s.
We had assumed that a store takes three files, and that few wallets are awake. It takes five, and the quiet exporters' traffic is nearly even, so all are awake.
Under a limit of 20,000 files each host opened wallets 26,000 to 46,000 times in two minutes, and wrote 80 MB a second. On one machine such traffic took about 11 syncs for each request.

| Option | Result |
| --- | --- |
| Ask for more files | The package's unit does. A container or a test machine may refuse |
| Close without a checkpoint | Not built. Each opening would then replay and check the log |
| One log for all members | Not built. It would remove a request's syncs and none of an opening's, and needs its own recovery, backups and checks for damage |
| **Hold a descriptor only during a call, or until a write is synced** | A host of 6,667 had 80 descriptors where it had 18,813. Opening them again is about 3% of its CPU time |

Such a store can hold no lock, so the lock on `mail.db` covers the folder. It also would not notice a file that was swapped between two calls, so it compares the inode's number and birth each time.
A failed write is still reported, since its descriptor stays until the sync.

With all stores open, stopping closed them one by one, and a run on a busy disk had not ended after five minutes. They now close together.

## A request's syncs

A request was saved once before it was sent, and again a second after its answer. All of the second can be learnt again from the mail, so it now waits up to 30 s for the next request.
That halves a quiet wallet's batches. It has one cost. If the host crashes and a recovery of the ledger then takes back those 30 s, the wallet sends such requests again and does not list them as lost. For a lone wallet that span is a second.

## The search

Each member may hear from each of 200 banks, so 10,000 have two million keys. Each key costs two AES blocks and eight look-ups for each anchor that a seal names, however many rows it has.
The full run's hosts spent 1.6 cores on this. Nanoseconds for a key and an anchor, with 3,500 rows, as the best of nine runs on a loaded machine:

| Loop | ns |
| --- | --- |
| OpenSSL's cipher and the mask alone, 512 keys at a time: the floor | 3.8 |
| The same with 256 at a time | 5.5 |
| As it was: 256 at a time, and a branch on each part | 9.7 |
| 512 at a time, and a branch on each block | 8.8 |
| No branch in the first pass | 7.6 |
| **That, with a second filter** | 6.6 |

`notes_bench` gives 103 ms for two million keys and five anchors, where [it gave 161](hints-and-whole-leaves.md). The host also searched each member apart, which changed the cipher's key after every 200 blocks,
and tried every member's own tag on every row, at 2 ns each. That would have been 0.28 of a core at 14,000 rows a second. Own rows now go by hints too, unless the seal has an act or a lock.

Two ways to do less were dropped on paper. A table of all parts for each anchor takes 64 MB, and scanning that is nearly as dear as the cipher.
Searching late for banks that a member has never heard from would let a wallet refuse a draw whose first grant had committed.

## Other faults that reading and testing found

- **`mail.db` never shrank.** At 4 kB a row, that is 14 GB for each hour at 1,000 a second, and all of it was copied daily. A member's rows now go once its backup has them. An older backup then needs the ledger's past.
- **A crash could make the host read a member's past twice,** since it recorded the reading up to a second late. The test that kills the host under load found it, with the relays down.
- **A stranger could stall an eighth of the members.** To find the code in a pasted sheet, the reset of a password hashed every offset of a body of up to 512 kB, on the wallets' thread.

## Figures

These are single runs on a quiet 32-core machine with one disk, each with 10,000 members and 1,000 requests a second. Every answer was right.
`bench/host --seconds 30` calls a real host over HTTPS, on 8 cores and among 200 banks. Its proofs take 1 ms, so every sync is in the wait, and their CPU time is counted. Two lone wallets get 180 calls beside it, so their p99 is rough.

| | All closed at first, no backups | Restarted with 6,590 open, and all backups due |
| --- | --- | --- |
| Start, nearly all of it two million key exchanges | 10.2 s | 14.0 s |
| Cores before the load | 0.000 | 2.2, for 66 backups a second |
| Cores under the load | 4.5 | 5.5 |
| Cores after it | 0.47, with 6,590 open | 1.8, still backing up |
| Most memory | 1.8 GB | 2.6 GB, with 9,329 open |
| p50 and p99, hosted | 27 and 76 ms | 28 and 83 ms |
| A member's first call | 33 and 89 ms | 31 and 101 ms |
| Lone wallets | 25 and 62 ms | 25 and 43 ms |

An open wallet's own timers cost 70 µs a second, so 10,000 would idle at about 0.7 of a core until they close. Ordinary use needs at most 11 backups a second.

`pledger bench --hosted` runs the host's core with no HTTP, and with proofs of 1 s:

| Case | p50 and p99 | The host's cores and memory |
| --- | --- | --- |
| `bench/one-machine host`, 40 banks, with two batches for each request | 1.021 and 1.140 s | 2.5, 2.0 GB |
| The same with one, and another seed | 1.025 and 1.147 s | 2.3, 2.0 GB |
| `host-alone`: 3,000 lone wallets, at the same rate | 1.024 and 1.207 s | |
| 200 banks, and nearly even traffic (`--zipf 0.3`, 45 s) | 1.018 and **1.359 s** | 3.4, 2.7 GB |

The last misses the aim: the banks' own wallets had 1.235 s in that run. It opens nearly 1,000 wallets a second at first, and each makes four more syncs with its first write, on the validators' disk. We took that for the cause, but [a later trace](#even-traffic-traced) did not repeat the miss.

In the second full run on many machines each host opened each of its 6,667 wallets once, wrote 41 MB a second, and took 2.1 to 2.6 cores and 2.6 GB. Hosted wallets' p99 was 1.29 s, and 1.1 to 1.2 s outside two spans that were slow for every kind of wallet.
The search took 0.28 of a core. That is a far larger gain than the loop's, probably because a ledger that is not overloaded names fewer anchors.

## Even traffic, traced

We guessed at two causes of the 1.359 s: a woken store's first write syncs its folder three times, and the benchmark has only 64 threads for the disk.
These are single runs of 40 s with one seed on a quiet 32-core machine: 10,000 hosted wallets, 200 banks, 3 validators, 1,000 requests a second and `--zipf 0.3`. Each opened 9,729 wallets, and every answer was right.

| p99 | Hosted | A wallet's first request | Banks' lone wallets | Opening a store | Waiting for a disk thread |
| --- | --- | --- | --- | --- | --- |
| **As it is** | 1.075 s | 1.033 s | 1.078 s | 6 ms | Under 1 ms |
| With one sync of the folder | 1.072 s | 1.032 s | 1.083 s | 5 ms | Under 1 ms |
| That, and 256 threads | 1.074 s | 1.031 s | 1.084 s | 6 ms | Under 1 ms |

Neither change gained anything, so neither was kept. The host started in 11.5 s, and took 3.2 cores and 2.7 GB. We do not know why the earlier run was slow.

The same traffic ran twice on a machine that was busy compiling. For 20 s the hosted wallets' p99 was 1.154 s, and the banks' 1.132 s. For 60 s it was **46 s**, and the banks' 1.26 s.
In that run a transaction took 2.3 s from its start to its submission, and 24,608 proofs were made again, though every answer was right. [That collapse](short-of-cores.md) is fixed.

## A long lack of descriptors

A store waits 5 s for a descriptor, and then counts the read or the sync as failed, which ends its writes.

| Option | Why not, or why |
| --- | --- |
| Wait for ever | A store keeps one descriptor while it waits for the next, and the wallets' thread would wait too |
| Open again any store that has failed | A damaged one would seem to mend, and its alert would come and go |
| **Open it again only if a wait for a descriptor has run out since it opened** | That is what the operator's `restart` does, and a store that is really damaged fails again and stays so |

A wallet that could not open was tried again only after five minutes, unless a clerk or more mail came. The pause now doubles from 10 s.

UBSan opens a pipe whenever it meets a new type, and calls the object invalid if it cannot. That failed this fault's test in one run of three.
A suppression turned the check off for the whole file, and a skip then kept the test out of CI. Now a preloaded library gives UBSan, and nothing else, pipes that were opened beforehand.
In a small program with a limit of zero, a sound cast then passed, a wrong one was reported, and the program's own `open` and `pipe` still failed.

## A host that is lost while firms are joining

The invitations are backed up apart from the wallets. If one came back as confirmed and its wallet did not, its link worked again, and whoever opened it counted as confirmed. Such a link now stays used.
A restored firm that had not proved its sheet also had no way on, since proving needed a confirmed restore, and its page had no Clerks screen yet. Proving no longer needs that.

## Breaking what the tests guard

Thirteen guards were removed one at a time. The existing tests caught ten: the limits on calls, open calls and the store, the screening of strangers, the operator's token, the sheet's owner,
the domain, the waking of wallets after a crash, the number of provers, and the store's sync.
The test of the fair queue passed with first come, first served, since a member has only one place in the queue. The limits on one member's provers and pending requests had no test. All three now have tests that fail without them.
