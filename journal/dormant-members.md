# What dormant members cost

## The problem

300,000 members, most of them dormant, should slow the first target by less than 3%. `bench/one-machine dormant` had a p99 of [6.83 s](the-peaks-tail-on-one-machine.md#dormant-members), and in a later run 10.85 s.
In that run the threads that search took up to 21 of the 32 cores.

Any exporter may pay any bank, so a bank works out [eight parts](hints-and-whole-leaves.md) for each member and each anchor that a seal names.
A profile of four banks among 300,000 members, at 600 requests a second, gave the search 0.024 of a core for each bank: 60% in our own code and 36% in OpenSSL. Look-ups in the registry took a tenth of that.
By the benchmark's cost of an anchor, that is about two anchors a seal. A starved machine sends transactions late, so seals name more anchors, and the search starves it further. We infer that loop, and did not count anchors.

## What was built

The parts are the same as before, so no format changes and nobody learns more.

- One loop encrypts eight keys with vector AES, while it looks an earlier eight up. OpenSSL's ECB mode takes one block for each instruction, and left the masking and the look-ups to two more passes.
- The first filter has at least 16 KiB. With eight bytes a row, too many keys had passed it.
- Keys that pass are found 64 at a time.

Other processors use OpenSSL with the same filter, and a test holds both ways to the sender's. We did not time the three changes apart, nor the way through OpenSSL.

CPU time in ms for 30,000 keys, by `notes_bench`, three times in turn on a loaded EPYC of family 26:

| Rows, anchors | Before | After |
| --- | --- | --- |
| 1, 1 | 0.39, 0.39, 0.43 | 0.11, 0.10, 0.10 |
| 375, 5 | 1.44, 1.05, 1.41 | 0.60, 0.62, 0.52 |
| 2,900, 5 | 1.18, 1.24, 1.63 | 0.84, 0.91, 0.58 |

So a key and an anchor take about 3.5 ns at the first target, where they took 9 to 13. The floor is two blocks of ten rounds at four blocks a cycle, which is 5 cycles or about 1.5 ns.

On a quiet machine of 32 cores, one run of `dormant` then had a p99 of **1.175 s**, and its 40 banks searched with 0.8 of a core in all. Every answer was right.
`roomy` had 1.159, 1.163 and 1.163 s, with other seeds and a slightly earlier commit. That is 1% more. The machine's host took 117 CPU seconds from the run that had 10.85 s, so not all of the gain need be this change's.

## Other options

| Option | Result |
| --- | --- |
| Sixteen keys in a group, to hide all of the cipher's latency | Built and dropped. With 375 rows it took 0.66, 0.47 and 0.66 ms, against 0.60, 0.54 and 0.49 |
| Filters in AVX-512 registers | Not built. The benchmark's machine has none, and 1,024 bits are too few for a seal at ten times the load |
| Filters of nibbles in AVX2 registers | Not built. By arithmetic they pass over a third of the parts once an anchor has 128 rows |
| Keep each anchor's parts in a table | Not built. Filling it would cost about ten of the new searches, and megabytes for each anchor |
| Senders use their counters in order, so that a bank tries only the first | Not built. A sender could then hide a row from its receiver |

## What is left

The search still grows with members times anchors. If every seal named all 64 anchors, a bank among 300,000 members would need about 0.3 of a core.
A bank's start also takes a key exchange for each member, which is about 15 CPU seconds, on all its cores.
