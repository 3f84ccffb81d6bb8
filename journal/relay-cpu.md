# What a relay's feed costs

## The problem

One relay should send four scan files of 100 KB a second to 3,040 readers on 1.5 cores. That is 123 µs for
each reply. The relay as first written took about 240.

    build/fanout_bench --program build/pledger --relay-threads 8

The benchmark runs the relay as a process of its own, in front of three stand-ins for validators that sign their seals.
Each reader has its own certificate and connection, keeps two polls out as a wallet does, and compares every byte.
Cores are scaled to the whole demand, so a relay that falls behind does not look cheap.

All figures are from loopback. Those before the last two sections are from a virtual machine of 32 cores with a load average of 25 to 110, and from runs of 3 s.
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

## What is left

**The target is missed, at a median of 1.7 cores with eight threads.** One run of three met it. In the profile above, encryption and the kernel are now nearly two thirds.
No function of ours has 2%. The largest are the first to touch a connection or a member after 250 ms, so they probably wait for memory.

Not tried: kernel TLS, which this kernel lacks; frames larger than 16 KB, which could save only part of nghttp2's 6%; and a newer OpenSSL.
