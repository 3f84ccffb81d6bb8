# What a wallet pays for a transaction and for a seal

## The problem

A first profile, made to plan for ten times the peak, found 2.5 ms of CPU for each of an exporter's transactions, and the target is 1 ms. On one machine, 3,040 wallets that read the whole feed took half of all the CPU time.

    bench/wallet/each-transaction
    build/wallet_bench --folder F serve --notes 0 --requests 0 --rows 3500 &
    MIMALLOC_DECOMMIT_DELAY=0 build/wallet_bench --folder F wallet --follow 12   # and with --bank

The variable gives the allocator the setting that `pledger wallet run` has. Unless a section says otherwise, the figures are single runs on a virtual AMD EPYC with AVX-512, under a load of 50 to 180.
Versions ran side by side. The machine has no counters of instructions.

## The floor

| With warm caches | µs |
| --- | --- |
| Checking a signature | 40 |
| A call's key exchange | 47 |
| Hashing, and decrypting, the 90 kB of a seal at the peak | 51, and 18 |
| That seal's 375 nodes of the tree | 37 |
| Waking a thread that has nothing to do | 29 |

So a seal at the peak costs an exporter at least 215 µs, with two signatures and one waking. That is 2.6 cores for 3,040 wallets.
A transaction needs three calls, four syncs and about a dozen wakings of the loop. The exchanges and those wakings alone are 0.5 ms, where no other wallet shares the wakings. That plan's floor of 0.35 ms counted none, and two calls.

## Each change

The first five are from 30 wallets with a thread each, which made 600 transactions in 10 s and used 2.7 s of CPU in all.

| Change | Before | After |
| --- | --- | --- |
| Timers are called off, the kernel's too. This includes the hedge's timer, which changed at the same time | 13,700 wakings of the loops, and 1,764 ms in them | 11,700, and 1,664 |
| The cursor has a short row of its own, and the frontier is saved without its gaps | 12.3 pages for each commit, and 436 ms on the disk's threads | 10.8, and 392 |
| New pages are read back together, and the log's id once | 3,729 reads, 4,440 sleeps and 392 ms | 323, 3,604 and 372 |
| A statement is built on the loop | 15,400 wakings of loops and workers, and 2,141 ms | 13,900, and 2,096 |
| libdecaf makes a call's public key, by itself | 29 µs | 16 |
| Only a member's own rows of a detail file are decoded | A bank at 14,000 a second: 7.6 µs for each row | 5.5 |
| A long reply's memory is used again | The bank: 5.2. An exporter: 0.94 | 3.8, and 0.76 |

No sync was dropped. A detail file is still hashed whole. The public state that may follow its rows is no longer decoded by a wallet that does not need it.

Asio leaves the kernel's timer set when a wait is cancelled, so calling a timer off had saved nothing unless an earlier one followed. Setting that timer again takes 0.6 µs.

A wallet returns freed pages at once, since mimalloc otherwise leaves an idle thread all that its last job used. So each seal's buffer was cleared and faulted in anew, which was 27% of a bank's profile.
The benchmarks had hidden most of that, since they keep mimalloc's own delay of 25 ms. A delay of 1 s in place of the spare buffers gave 3.8 and 0.72 µs, but brings the idle threads' memory back.

## Against the targets

**Both are missed.** The peak ran for 20 s with seed 1 on a quiet 32-core machine, an EPYC of family 25, three times each in turn. Every answer was right.

| `roomy` | 3e96f673 | 42e57cdd |
| --- | --- | --- |
| The p99 wait, in seconds; the target is 1.17 | 1.318, 1.301, 1.294 | **1.394, 1.368, 1.453** |
| The p99 from submission to commit, in ms | 199, 197, 188 | 272, 281, 330 |
| CPU seconds of the whole run, with its preparation | 1,318, 1,300, 1,330 | 800, 789, 808 |
| The wallets' cores during the traffic | 11.2, 11.0, 11.3 | 11.1, 10.8, 10.9 |
| The relays' | 2.6, 2.5, 2.7 | 2.7, 2.6, 2.7 |
| The validators', with verifying | Not reported | 9.0, 9.0, 9.1 |

So the saving is outside the traffic, and is not from this entry's changes. Those have only paid for what wallets gained since 0.4: a second signature for each seal, and a third call for each transaction.
The longer wait was not traced. It is about as much as the longer time to commit. Release 0.3 was not run again, and [had taken](cost-of-the-fixes.md) about 1,130 s.

`bench/wallet/each-transaction` ran only on the loaded machine, twice each in turn. It gave 2.15 and 1.95 ms for 3e96f673, and **2.04 and 2.33 ms** now, which shows no difference.
Those include 308 wallets' reading of the row. The profile that remains is flat: the disk has 17%, the signatures 8%, the exchanges about 6%, building 5% and the check of the relation 3%.

## A second profile, of a host

A host of 3,000 members among 200 banks took 1.5 to 1.6 cores for 600 transactions a second on a loaded machine. That is about 2.6 ms for each, with its openings and idle wallets, so **the target is still missed.**
The disk's threads had 29%, the three calls' key exchanges 8.5%, waiting and waking 7%, building 6%, sending 4%, the search 3% and timers 3%. In a driver of 270 light wallets, the seals' signatures had 11%.

| Tried, each by itself | Gain | Kept |
| --- | --- | --- |
| A wallet looks its own member up once for each registry | From 1.9% of the profile to 0.6%, which is too little to show in the total | Yes |
| Huge pages, and no memory given back | 1.47 cores against 1.51, for a quarter more memory | No |
| The wallets' loops rest for 1 ms, as a relay's do | None: 1.42 cores against 1.38, and 1.21 against 1.19, on a full machine. The sleeps cost what the wakings had | No |

A host's members could share their Confirms, for perhaps 8%. That was not built, since each wallet learns from its own which validator to use.

## The design that lost

Commit 0010fd22 has cryptography of our own, and 99157fe6 took it out again.

| In µs | The libraries | Ours |
| --- | --- | --- |
| A signature, with a table of multiples for each validator's key | 58 | 16 |
| A call's exchange, with such a table | 66 | 42 |
| The tree's 375 nodes, in sixteen lanes of AVX-512 | 37 | 15 |
| The file's hash in lanes, which needed a new format. In two lanes of the SHA instructions it took 35 | 51 | 23 |

That would be 135 µs of each seal. Its tests agreed with libsodium on points of small and mixed order too. But the project ships no primitive of its own, and with two verifiers the validators might one day differ on a signature.
Debian 12 has no library that keeps a table for a public key. Intel's multi-buffer library [was slower](following-cheaply.md) on the tree. For the file it could save no more than the 28 µs above, and was not tried.

## Not built

These gains are estimates.

| Design | Gain | Why not |
| --- | --- | --- |
| A resting wallet reads four seals at a time | A third of following, and as much at relays | Its relay would see when it has work, its first root would be older than others', and a clerk would wait for the rest |
| Check signatures only when a seal matters, and once a second | A tenth of following | A relay that forges one learns whether the seal mattered, and unchecked seals would rest on no validator's word |
| Hash the tree only for seals with findings | A twelfth | It drops a check, and needs the cover in the scan file |
| Let a seal's writes linger for 5 s | 2% | More answers are in doubt after a crash |
| Save a batch as one row, and fold it in later | 5% | Every read and backup would need the overlay |
| Leave out the regular Confirm after a transaction's | 1% | Both kinds of feed time other things by it |

Each would spare a real wallet a few hundredths of a percent of a core, and so would serve only the benchmark.

## Wrong guesses

- We expected the read-back to be most of the disk's cost. A tenth of the reads saved 5%, since the kernel had been reading ahead. The syncs and SQLCipher's pages remain.
- We expected hints to be a light wallet's largest cost. For 3,500 rows and 200 banks they take 55 µs, which is less than the two signatures.
- Huge pages changed 100 wallets' time by 2%, which is within the noise.
