# What following the feed costs a wallet

## The problem

An exporter's wallet reads 240 bytes for every transaction, whoever made it. At 2,000 a second it should take 0.25% of a core,
which is 1.25 µs for a row. It took 0.5 to 0.6%. One wallet would not notice, but the benchmark runs 3,040.

    build/wallet_bench --folder F serve --notes 0 --requests 0 &
    build/wallet_bench --folder F wallet --follow 12              # a lone wallet
    build/wallet_bench --folder F wallet --follow 12 --copies 30  # one of a crowd

These are real wallets, with their stores, that follow seals of 500 rows over TLS. A lone wallet sleeps for 250 ms and then finds the processor's
caches cold. Those of a crowd share one loop and find the code warm, though not their own data.

The figures are from a virtual machine of 32 cores with a load average of 48 to 63. All versions ran at the same time against one server,
since the same program varied by a quarter from one minute to another.

## The roofline

| For each row, by `openssl speed` under that load | µs |
| --- | --- |
| Decrypting 240 bytes | 0.08 |
| Hashing them, for the file's hash | 0.16 |
| One node of the tree, which is two blocks of SHA-256 | 0.09 |
| 41 tags: the wallet's own, and one for each bank | 0.07 |
| A five-hundredth of the seal's signature, by the profile | 0.13 |
| In all, with no kernel | 0.53, or 0.11% of a core |

## Each change

| Change, on top of those above it | Alone, % of a core | In a crowd of 30 |
| --- | --- | --- |
| Before | 0.51, 0.50, 0.53 | 0.37, 0.38, 0.39 |
| Bursts are read into the thread's buffer, and a body is sized once (`3f2e055`) | 0.50, 0.51, 0.55 | 0.36, 0.36, 0.39 |
| A seal at the head is checked on the loop, not by a worker (`20461cd`) | 0.48, 0.47, 0.51 | 0.36, 0.38, 0.40 |
| The three below | **0.42, 0.42, 0.45** | **0.30, 0.31, 0.32** |

The last three were measured only together:

- A row holds its peer box, where it had allocated one (`9ad8f2c`). Decoding and freeing rows had been about a tenth of the profile.
- The guards of the pool's total are compared by whether two snapshots share the field (`524272f`). Encoding every opener twice for each seal had been 4 to 5%.
- The tree's edge is hashed once, not twice (`b656695`). That is 47 of about 600 nodes.

No check was dropped.

| Share of a lone wallet's profile before those three and the worker's; of a crowd's after | Before | After |
| --- | --- | --- |
| OpenSSL and libsodium | 33% | 42% |
| The kernel | 19% | 16% |
| Copies, allocation, and the rest of the C library | 19% | 14% |
| Ours | 24% | 24% |

## Wrong guesses

- We expected the receiving path's copies and growing buffers to matter. Removing them gained nothing that we could measure.
- We suspected the copy of the public fields for each seal. Copies already share each field. The cost was in the check that compared them.
- Saving the hop to a worker gains 7% for a lone wallet, and may cost a crowd 3%. Real wallets are alone, so it stays.

## On an idle machine, after those changes

These runs lasted 6 to 8 s, on 32 virtual cores of an AMD EPYC of family 25. The host mattered as much as our changes.

| % of a core | Alone | In a crowd of 30 |
| --- | --- | --- |
| After the changes, when the host was quiet | 0.34, 0.36, 0.36 | 0.26, 0.30, 0.29 |
| After them, when other tenants kept the host busy | 0.49, 0.47, 0.49 | |
| Before them (`be87c90`), side by side with the row above | 0.55, 0.60, 0.58 | |

That was 0.35% at best. The largest function of ours had 3% of the profile, and made room for a seal's rows.

## A second pass

A trace of system calls showed what the profile had not: the wallet woke about four times for each seal.
Every other seal it also cancelled a poll and sent a ping. That was the benchmark's fault, since its server answered a poll for a later seal with "not yet",
where a relay holds it (`00e4e95`). In one pair that had added 7%, so the figures above are too high by about that much.

Each row is the mean of eight lone wallets. All 56 ran at once against the corrected server, on an AMD EPYC of family 26 with a load average of 70.
Wallets of one version differed by up to 14%, so a step of under 3% is within the noise.

| Change, on top of those above it | % of a core | Gain |
| --- | --- | --- |
| Before | 0.463 | |
| A short input is hashed in one call of OpenSSL, not six (`c877a89`) | 0.450 | 3% |
| The tree grows level by level (`3e4b030`) | 0.445 | 1% |
| Rows stay in the reply's bytes, and only the wallet's own are decoded (`5306815`) | 0.424 | 5% |
| A timer can be called off (`46dbe00`), and OpenSSL's empty queue of errors is not cleared (`eee84b0`) | 0.417 | 2% |
| The feed calls its alarm off when the seal comes (`8170706`) | 0.380 | 9% |
| mimalloc, [for the whole program](one-machine.md) (`57c1741`) | **0.371** | 2% |

No check was dropped, and the wallet fetches what it did.

| Hashing 256 independent nodes, best of 2,000 rounds | ns for a node |
| --- | --- |
| OpenSSL, field by field | 122 |
| **OpenSSL, in one call with the padding** | **67** |
| The same, taking the blocks of four nodes in turn | 66 |
| Intel's multi-buffer library 1.3, which Debian has, with SSE, AVX2 or AVX-512 | 82, 83, 85 |

We expected several lanes to halve the tree's cost, but the cost had been in the calls. We also expected decoding to be the largest item, and it was the wake-ups.
On the quiet machine, huge pages for the heap gave 0.27% against 0.28%, for half as much memory again. They were not kept.

## What is left

**The target is missed by a tenth: 0.27, 0.29, 0.29 and 0.28% of a core,** alone, on a quiet machine of 32 virtual cores of family 25. The roofline is 0.11%.

| Share of a lone wallet's profile, on the loaded machine | |
| --- | --- |
| The signature 10%, the file's hash 10%, the tree 8%, the tags 6% and decryption 6% | 39% |
| The kernel: receiving, sending the next poll, and sleeping | 19% |
| TLS and HTTP/2 around the cipher, with their copies | about 21% |
| The wallet's own steps for a seal, its saves, and its question to a validator every 3 s | about 21% |

The first row is the roofline's work, and 39% of 0.28% is the roofline's 0.11%. The rest runs once for each seal, after 250 ms of sleep,
and is spread so thinly that no function of ours has more than 1.2%. It probably waits for memory, but the test machine had no counters to show that.
About seven idle wake-ups remain in twelve seals, which at the rate that the alarm showed is 3%. Some are the timers of that question, and some come because Asio leaves the kernel's timer set when a wait is cancelled.

Not tried: our own vector code for the tags and the tree, which could save at most half of their 14%, and would be cryptography to maintain for each kind of processor.
