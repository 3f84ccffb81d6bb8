# What a relay's feed costs

## The problem

One relay should send four scan files of 100 KB a second to 3,040 readers on 1.5 cores. That is 123 µs for
each reply. The relay as first written took about 240.

    build/fanout_bench --program build/pledger --relay-threads 8

The benchmark runs the relay as a process of its own, in front of three stand-ins for validators that sign their seals.
Each reader has its own certificate and connection, keeps two polls out as a wallet does, and compares every byte.
Cores are scaled to the whole demand, so a relay that falls behind does not look cheap.

All figures are from loopback. Those before the section on an idle machine are from a virtual machine of 32 cores with a load average of 25 to 110, and from runs of 3 s.
The same program varied by 10 to 20% between runs, so old and new took turns. The machine had no counter of instructions.
On loopback the sender also pays for the kernel's receiving, and for waking the reader.

## The roofline

OpenSSL 3.0 encrypted 3.1 GB/s under that load, which is 32 µs for a reply. The kernel took about 50 µs.
Together they are one core, which agrees with the 0.8 to 1.3 of a bare `epoll` server that makes one write for each file.

## The designs

| Design | Cores for 3,040 readers | Lag p99, s | Cores for 760 |
| --- | --- | --- | --- |
| HAProxy as in 0.2, with one poll for each reader | 6.6; twice it collapsed, and sent 34 and 41% in time | 3.6, 12.7, 8.6 | 1.8, 1.8, 2.0 |
| HAProxy in front of a process that reads each seal once (`fdd013b`) | 6.6, 6.5, 6.0 | 1.0, 1.8, 0.26 | 1.8, 1.8, 1.8 |
| One process, as first written | 3.1, 3.2, 3.2 | 0.21, 0.33, 1.0 | |
| **One process, with the changes below** | **1.8, 2.1, 2.0** | 0.39, 0.28, 0.24 | 0.8, 0.7, 0.8 |

The second row counts both processes. It keeps 0.2's rules for members, and its hop is HTTP/1.1 without TLS.
It spares the validators, but costs the relay as much as 0.2 did, since every byte still crosses two sockets.
To run it, build `haproxy_relay` at that commit and give it as `--program`.

## Each change

| Change, on top of those above it | µs for a reply, in three rounds |
| --- | --- |
| As first written | 242, 236, 242 |
| nghttp2 only sizes each frame, and the bytes stay in the shared buffer (`25e2d03`) | 239, 218, 214 |
| One call encrypts a reply into the thread's buffer, which is written at once (`eb5ec73`) | 217, 212, 192 |
| Bursts are read into the thread's buffer (`3f2e055`). It is for readers, and should change nothing here | 199, 204, 192 |
| The kernel does not space the packets of a reply that takes under 1 ms (`1814fcd`) | not run, 183, 166 |

Two more pairs for the last change alone gave 164 against 116, and 201 against 152. Spacing sends the end of each reply from a timer,
which probably wakes the reader twice. It was [added for a link of 300 Mbit/s](pacing-the-feed.md), where a reply takes 3 ms, and it stays on there.
Above about 1 Gbit/s, replies already leave in bunches of a millisecond. What its absence does to calls on such a link was not measured.

| Share of the profile | Before, of 238 µs | After, of 180 µs |
| --- | --- | --- |
| The kernel | 34% | 32% |
| OpenSSL | 24% | 31% |
| Copies | 16% | 5% |
| Allocation, and the rest of the C library | 13% | 11% |
| nghttp2 | 4% | 6% |
| Ours | 10% | 15% |

## What failed

| Tried | µs for a reply, without and with |
| --- | --- |
| The sending threads sleep 1 ms when idle, to handle polls together | 152 and 153, 155 and 151, 171 and 180, 158 and 155, 168 and 165 |
| Tuning `malloc`: no fast bins, and larger caches for threads | 174 and 146, 150 and 147, 169 and 175 |

We expected the four copies to be the cost. They were slow because each went to fresh memory. The three that remain
in the process use buffers that stay in the processor's cache, and take 9 µs together.

## On an idle machine

Here a relay cost more the more threads it had: 1.45, 1.42 and 1.49 cores with two, 1.88, 1.94 and 1.93 with eight, and 2.40, 2.46 and 2.60 with 32.
In a plain random order nearly every reply wakes a thread, and so does the next poll. So the order is now made of runs of up to 64 readers of one thread.
The readers are shuffled, and so are the runs. These took turns for 5 s each, on 32 virtual cores of an AMD EPYC of family 25, whose host had other tenants.

| Design | Cores with 8 threads | With 32, the default there | Lag p99, s |
| --- | --- | --- | --- |
| HAProxy in front of a process that reads each seal once | 5.87, 5.99, 6.37 | | 0.19 |
| One process, in a plain random order | 1.89, 1.93, 2.36 | 2.91, 2.57, 2.96 | 0.19 |
| **One process, in runs** | **1.70, 1.48, 2.08** | **1.97, 1.51, 1.86** | 0.21 to 0.22 |

Letting the threads sleep for 4 ms when idle gave 1.86 cores against 2.27, in one pair on the loaded machine. It would delay every handshake, so runs were chosen.
Fewer threads are no answer, since two have no room for larger seals: under load their lag passed 2 s.

That was a median of 1.7 cores. No function of ours had 2% of the profile.

## Another allocator, and a slow copy

Allocation was 9% of the profile, and the largest functions of ours were the first to touch a connection after 250 ms. So we tried other allocators, and huge pages.
The loaded machine was of family 26, and ran three relays side by side. The quiet one was of family 25, and ran them in turn for 4 s each. All had eight threads.

| Cores for 3,040 readers | Loaded, against the C library's beside it | Quiet | Quiet, sending from mid-page (`179a516`) |
| --- | --- | --- | --- |
| The C library's allocator | | 1.48, 1.44 | 1.65, 1.70, 1.52, 1.42 |
| **mimalloc** | 5 and 8% less | 1.97, 1.92 | **1.43, 1.52, 1.69, 1.34** |
| mimalloc on huge pages | 14 and 7% less | 1.85, 2.06 | 1.50, 1.73, 1.60, 1.36 |
| jemalloc | 8% less, and the same | | |
| jemalloc on huge pages | 13 to 19% less | 1.38, 1.56 | |

The last two columns are from different hours, so compare only within a column.

On the loaded machine mimalloc was a gain, and on the quiet one it cost a third more. mimalloc starts large buffers at a page, so OpenSSL copied each record to an offset in a page
a few bytes past its source's. We suspected that this processor's `rep movsb` is slow for such a pair, and moved the source by 2 KB. The loss went away.
With that in place, telling the C library not to use the instruction changed nothing beyond the noise.

Huge pages looked like the main gain on the loaded machine, and gained nothing on the quiet one, for 40% more memory. They were not kept.
jemalloc hangs at its start under libfaketime, which the promise check uses. mimalloc's own gain here, about 5%, is within the noise. It stays for [what it saves elsewhere](one-machine.md).

## What is left

**A relay takes about 1.5 cores, so it is at the target and has no margin:** the median of the four runs above is 1.48, and two of them were over.
The host moves the figure by more than any change of this pass did.

| Share of the profile, with mimalloc on the loaded machine | |
| --- | --- |
| AES-GCM | 31% |
| The kernel's sending, which on loopback includes its receiving | 23% |
| Reading a poll, from the socket to the relay's handler | 15% |
| The three copies, and OpenSSL's other work for a record | 13% |
| Framing a reply | 7% |
| The feed's thread | 6% |

- **A newer OpenSSL is the next step.** The same program with OpenSSL 3.5 took 133, 130 and 131 µs for a reply, beside 164, 169 and 154 with Debian 12's 3.0.
  That was with 1,500 readers on family 26, which has AVX-512. The quiet machine has not, so it may gain less.
- ChaCha20 and AES-256 were within about 3% of AES-128 in `openssl speed`, so the choice of cipher stays.
- Not tried: frames that are larger, or are made once for all readers. Each frame names its stream, which differs between readers, and all framing is 7%.
  Nor kernel TLS, which this kernel lacks.
- The default of one thread for each core stays, since in runs 32 threads cost about what eight do.
