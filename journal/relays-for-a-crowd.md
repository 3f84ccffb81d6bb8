# Relays at ten times the peak

## The problem

Every wallet joined every relay for calls, so [more relays did not share a crowd's handshakes](bugs/LOAD-2-a-crowd-that-connects-together.md). One thread carried all of a relay's calls.
The targets were 100 µs for a transaction's calls, and a crowd of 30,000 back in 30 s while others wait under 1.4 s. **The first is missed. The two halves of the second were met only in separate runs.**

    bench/relays build/pledger

Real clients call through real relays to 60 stand-ins for validators, and check every answer. Unless it says otherwise, a figure is from a quiet 32-core machine, in turn with 3e96f673.
The third run of each had a busy host. The smaller cases ran side by side.

## Calls

| µs for a transaction | 2,000 a second | 6,000 a second |
| --- | --- | --- |
| 3e96f673, which has no Fetch | 251, 239, 235 | 168, 154, 156, on a full thread. One p99 was 1.53 s |
| Now, with no Fetch | 207, 191, 218 | |
| **Now, with a Fetch after each verdict** | **265, 247, 286** | **199, 182, 232** |
| The same, if a Fetch does not wait to share a write | 285, 251, 300 | |
| The same, if the threads do not rest for 1 ms when idle | 320, 301, 331 | |

So a call costs a sixth less, and a transaction has one more. A light wallet's slot takes 91, 87 and 116 µs. A summary of 23 KB takes 107, 101 and 129.
At the target, all relays together need about 4 cores for calls and 4 for summaries.

The floor of 45 µs assumed two calls, and 5 µs for each use of a socket. There are nearly three calls, each with two reads and two writes. In a profile of 228 µs on a loaded machine, the kernel alone took 83.

| Kernel | Our code | TLS | nghttp2 | Allocation and copies |
| --- | --- | --- | --- | --- |
| 36% | 22% | 14% | 12% | 12% |

No function of ours has 1%, so only fewer messages would come near 100 µs. We built neither of these, since each changes the protocol to save about a core in the whole consortium:

- The validator could send the path unasked, on the verdict's stream. That saves a sixth of the messages.
- Calls could be frames on one lasting stream. That saves most of HTTP's cost, but we would write the framing ourselves.

## Threads and privacy

Our first design (c23dde96) gave each thread its own connections to validators. [A review](privacy-of-light-wallets.md) showed that a validator could then sort members by connection.
Now one thread has the validators' connections, and up to four have the members'. On a loaded machine the hand-over cost 18 and 26% more in two pairs of runs, so a relay of two cores uses one thread for both.

A call's copies used to take every relay in turn. A validator could so drive one to its own relay, and an election made every wallet join every relay. For four seconds they now keep to the wallet's three, if those work and are independent.

## Losing two relays of eight

2,000 members sent 11,600 transactions and 12,900 slots a second for 6 s, under the default limits. The busiest sent 330 a second. Each wait includes a second for the proof.

| The two are | p99, s | Longest, s |
| --- | --- | --- |
| Killed | 1.06, 1.07, 1.32 | 1.14, 1.10, 1.80 |
| Hung | 1.07, 1.07, 1.15 | 1.34, 1.30, 2.05 |

A host's wallets share what they learn of the relays. Each would otherwise send six pings as it opened, and find a lost relay by itself.

## A crowd

A wallet now makes five handshakes. In the benchmark 30,000 connect at one moment to 8 relays for calls and 16 for the feed, and each gets a Confirm and two seals' headers. That took the relays 222 CPU seconds,
or 7.4 ms for a wallet, where they would have 64 cores of their own. One machine must also play the wallets, and that was the limit.

| Run | Back in | Others' p99 |
| --- | --- | --- |
| Quiet, with all processes on all cores | 20.8 and 20.9 s. The third failed, with most of the others' calls unanswered | **21 s** |
| At a load of 60 to 130, with the others and the stand-ins on four cores apart | **100 s.** Another run gave up after 120 s | 1.11 s |
| The same, with 11,250 on three relays for calls, so as many for each | 12.8 s | 1.06 s |

We take the first row's waits to be the benchmark's own, since they went when its members had cores of their own. The whole case has not been run that way on a quiet machine.

### No resumption

| A server's handshake in OpenSSL 3.0, with a client's certificate, in memory on a loaded machine | µs |
| --- | --- |
| Full | 855, 694, 664 |
| Full, and giving a ticket | 1,000, 917, 894 |
| Resumed, and giving the next ticket | 482, 529, 631 |

It saves about a quarter, and makes every first handshake a quarter dearer. A wallet or a relay that restarts has lost its tickets or their key, unless we stored those secrets. A resumed session also skips the check of the certificate.

### The benchmark's ports

At 70a8de36, three quiet runs of the crowd had not ended after 100 s. Its processes spent 55% of their time searching for a free port, so it now gets the whole range.
One run on a shared machine was then back in 41.2 s, with a p99 of 1.119 s for the others. We then gave the crowd five of the relays' cores. One quiet run at b70a8e10 then took **52.6 s**, with 1.092 s for the others.

### A queue for handshakes, which was taken back

Five handshakes for each wallet hold only while relays answer at once. On a loaded machine, the kernel counted 39 connections for each wallet of the crowd, and 4.8 million overflows of the relays' listen queues. The code shows why:

- A wallet hangs up on a handshake after 5 s, and dials again. The relay still shakes hands with the connection that it left.
- Until one relay has answered, the copies of its first Confirm go to all eight.
- After a second with no answer, it asks one source after another for updates of the validators, each on a new connection.

[A patch](relays-for-a-crowd-queue.patch) changes all three. A relay accepts at once, shakes hands in order, and skips those that have left.
A wallet keeps its place for 20 s, joins a fourth queue only after 4 s, and asks for updates on the connection of its calls. We did not measure its parts alone.

| Machine | Patch | Back in, s | Connections for a wallet | Others' p99, s | Relays' CPU, s |
| --- | --- | --- | --- | --- | --- |
| Load of about 70 | No | 70.5 | 39 | 1.25 | 282 |
| Load of 130 to 160, which starved the others' own threads | Yes | 47.5, 55.8 | 9.5, 10.0 | 11.9, 9.6 | 240, 280 |
| Quiet | No | 52.6 | | 1.09 | 211 |
| Quiet | Yes | 56.6, 46.6, 48.7 | 11.1, 9.7, 9.9 | 1.72, 1.48, 1.67 | 284, 240, 248 |

So on a quiet machine it gained no clear time, and lost the half of the target that had been met. **We were wrong that the extra connections set the time, and its cause is still unknown.**
Both quiet versions used only about 10 of 32 cores, which suggests timeouts. The next step is to record when each wallet is back, and what the last ones wait for.

The patch's first version asked the relay's limits about a connection as it joined the queue. Those allow an address 1,000 handshakes that have proved no member, and the benchmark's crowd has one address.
It then made 1.7 million connections, and was not back in 120 s. That limit may also hold the benchmark's crowd up in a way that a real one would not be.
