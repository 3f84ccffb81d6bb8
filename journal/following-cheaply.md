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

## On an idle machine

These runs lasted 6 to 8 s, on 32 virtual cores of an AMD EPYC of family 25. The host mattered as much as our changes.

| % of a core | Alone | In a crowd of 30 |
| --- | --- | --- |
| After the changes, when the host was quiet | 0.34, 0.36, 0.36 | 0.26, 0.30, 0.29 |
| After them, when other tenants kept the host busy | 0.49, 0.47, 0.49 | |
| Before them (`be87c90`), side by side with the row above | 0.55, 0.60, 0.58 | |

## What is left

**The target is missed: at best 0.35% alone, and 0.29% in a crowd, against a roofline of 0.11%.** A lone wallet spends 38% in OpenSSL and libsodium, 28% in our code,
16% in the kernel and 11% in the C library. Our largest function has 3%: it makes room for a seal's rows. In a crowd the file's hash takes 10%, the tree 12%, the signature 8%,
the tags 8% and decryption 6%. Decoding rows takes 6%. The rest is spread over a poll's way through the kernel, TLS, HTTP/2 and the wallet, none of it above a few percent.

Not tried: searching the file's bytes without decoding rows, which could save those 6%; and hashing several nodes at once, for which neither library has a call.
