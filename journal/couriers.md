# Validators of one core: cadence and couriers

## The problem

At the peak, each of 60 validators used a whole core of its four, and proofs were a tenth of that. Each origin gets about 33 records a second, so nearly every
record had a body of its own. Every validator then received about 1,800 packets a second and sent as many.

The spacing of batches was meant to prevent that on a small machine, but it priced a body at 130 µs. Taking proofs, bytes and entries from that whole core leaves about 300. And the leader
spaced its broadcasts by 100 µs for each voter, which is about what they cost, so it gave them a whole core on any machine.

## Options

| Option | State |
| --- | --- |
| **Truer costs, and a share of the machine for the leader** (`da97ed1`) | Kept. Alone, it gives one core a batch every 60 ms, and by arithmetic 1,080 packets a second each way |
| **Couriers** (`942bebc`): origins hand their bodies to a validator whose turn it is, which sends everyone several at once | Kept, for the rates at which the first would wait 30 ms or more for nearly empty batches. By arithmetic it needs about 300 packets a second |
| Fixed couriers, or turns by the clock | Reasoned only. A fixed courier would send more than its link carries unless there were ten, and clocks that differ split a turn. The log's last index is a clock that all share |
| Pass records to one validator that makes the batch | Reasoned only. It must verify them, so each turn would be a burst of proofs on one core |
| Send wallets to fewer origins | Reasoned only. A quarter as many origins save only a third of the packets at 20 ms |

A courier needed no new trust. Any holder could already pass a body on as its own word, after checking it. It needs no acknowledgement either, since the origin already reminds the leader
of a body that is not in the log after 200 ms. It sends to the leader last, so that one that stalls halfway does not hold up later entries.

A body of one record cannot share the decoding of its two curve points, so couriers cost more where packets are cheap.

## On one machine

Sixty processes that each planned for one core ran on a quiet machine of 32 virtual cores, at 1,750 to 1,800 transactions a second from 120 wallets, once each. Loopback has no tunnel, and they
shared one disk, on which a sync took 11 to 15 ms. The p99 was 590 to 700 ms in all three.

| Version | A follower's µs for each transaction, without proofs | Intake to receipt, mean | Submission to commit, median |
| --- | --- | --- | --- |
| Before | not kept | 123 ms | 144 ms |
| Truer costs | 137 | 106 ms | 106 ms |
| And couriers | 125 | 96 ms | 85 ms |

## On sixty machines of one core

One run of 40 s at `33e5e60` had the peak's 2,000 requests a second, in 1,250 transactions. Every answer was right. **The wait's p99 was 1.43 s, against a target of 1.25**, and 1.30 in the last 10 s.
A commit took 123 ms at the median and 329 at the p99. A follower's process used 0.30 core, and its machine 0.53.

We first read that as spacing that gave latency away. But the leader was full. Its machine was busy for 0.70 of its core, and the host took another 0.28. That share follows the role:

| Share of the core that the host took | While it led | While it followed |
| --- | --- | --- |
| The first leader, which handed over after 4 s | 0.19 | 0.01 |
| The second | 0.28 | 0.02 |

So it is probably the host's own work for the leader's packets. Reading the leader's code with that in mind showed three kinds that it did not need (`2bd14b1`):

- A heartbeat went out on time even just after a broadcast, so a gap of 22 ms gave 60 broadcasts a second and not 45. It now gives 40.
- Wallets keep a read waiting at all times, so every commit notice to an origin asked for an acknowledgement.
- A heartbeat that carried entries often drew two acknowledgements.

In a test, one origin acknowledged 239 times in 2 s before, and at most 90 afterwards. By arithmetic the leader of 60 has 40% fewer messages. Since `da97ed1` a commit notice also leaves in one write with the leader's mark.

Across three sites, commits took 350 to 470 ms at the median, where validators of four cores had needed 155. Couriers stayed within their sites. But an origin passed over far validators in the order of their ids, so
one near validator got all their turns, two thirds of the total. Each try is now a fresh draw (`808fde2`). A test shows the uneven turns and their end. We did not catch it on the machines.

## Wrong guesses

- A debt for bursts of batches outlived the long gap under which it arose, and held records for 300 ms after couriers came into use. A test of couriers found it.
- The first rule for using couriers also chose them on four cores near 14,000 transactions a second, where a body for each record is far too dear. Arithmetic found that.

## What is left

The costs are still constants, measured on one kind of machine. A process cannot see what a tunnel or a host spends on its behalf, so measuring its own CPU time would have missed
the larger part. Gaps also widen with queueing, which is what covers a slower machine. If the leader is still full, the next step is to let commit notices wait for the next broadcast, which
would save a fifth of its messages and add about 12 ms.
