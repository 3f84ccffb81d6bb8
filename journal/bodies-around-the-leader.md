# Bodies travel around the leader

## The problem

In plain Raft the leader sends every transaction to every follower. At 1.3 KB and 60 validators that
is 150 MB/s from one machine at peak, and 1.5 GB/s at ten times the peak. A test with bare TCP before
the design had the leader's layout saturate near 6,000 tx/s, while shares sent by each machine were
still quick at 50,000.

## Options

| Layout | State |
| --- | --- |
| Through the leader | Built as `25462d4`, and removed by the next commit. Origins send bodies to the leader only, which sends them on with the entry |
| **From each origin to all, with ids in the log** | Chosen |
| As above, but ordered only once a majority has signed for its copy, as in Narwhal | Reasoned only. It adds a round trip and a sync before ordering starts. For crashes it is enough that an entry and its bodies share one write, so the entry's own acknowledgements prove that the bodies are held |

Both layouts ran once on 60 machines of 4 cores, with 10,000 tx/s offered for 10 s.

| Layout | Committed | Submission to commit, p50 | p99 | The leader's voting thread and tunnel |
| --- | --- | --- | --- | --- |
| Through the leader | 5,990 tx/s, with 28,556 answers of `busy` | 1,848 ms | 6,444 ms | 0.86 and 0.69 cores; followers 72% idle |
| Around the leader | all that was offered | 67 ms | 230 ms | 0.44 and 0.54 cores |

So the bare test had predicted the limit of 6,000 almost exactly. The second row covers only the first
6 s, because our script stopped the relays early; other runs of that layout committed 17,000 to
19,000 tx/s. An earlier comparison on one overloaded machine (20 validators, 1,500 tx/s) showed no
difference, since it was far below that limit.

A body needs no separate proposal: whoever leads orders every body that it holds. So a new leader
orders what its predecessor left behind at once, from its own memory. A body may be ordered twice,
which is harmless, since the ledger gives a record its first receipt.

## What it costs

Every validator pays for every body, about 200 µs whatever its size (a message and two signatures).
At 2,000 tx/s each of 60 origins takes only 33 a second, so quick batches hold one record, and the
cluster spends 12 ms on carrying a transaction whose proof checks cost 4 ms. That is a third of a
core on each of 60 machines, and it is ruin on one machine of 32 cores. Pacing took four tries.

| Rule | What happened |
| --- | --- |
| Batches half their own latency apart | The idea was that overload would slow commits and so enlarge batches. It does, but only once the machine is full. 60 processes carried 2,000 tx/s with 2.4 records a batch, on about 24 cores, which left little for wallets |
| Also a least gap, from a budget of a quarter of each validator's cores (an eighth on a shared machine; later a sixteenth, see [the baseline](baseline.md)) | Right for one machine. On 60 machines it was 12 ms, and by arithmetic three records in ten arrive within that of the last |
| Entries paced by the proposer, and broadcasts by the core | Each was reasonable and they added up. On 60 machines, 2 ms apart with 0.5 ms syncs, the way from sending a body to its receipt took 15.6 ms on average |
| **The gap as an average with a burst; entries made just as the broadcast leaves; origins told of commits at once** | Chosen. From submission to commit at 2,000 tx/s on 60 machines, p50 fell from 26 ms to 15.5, and p99 in steady spells from 38–40 ms to 31–33. The leader's broadcasts then took about 1.5 cores, its network tunnel included |

With a burst of four, one record in ten still waited up to 10 ms for its batch, since arrivals are not
even across validators. The burst is now eight, and the budget half of a dedicated machine's cores.

The rule cannot tell distance from overload. With three sites 80 ms apart, records waited 37 ms on
average for their batches while followers were two-thirds idle. Pacing on the latency above the least
seen should remove that; it was built [later](checks-as-records-come.md#pace).

A wrong guess: when the whole benchmark managed only 350 tx/s on 60 processes, we blamed this cost.
The validators' own histograms showed 73 ms from intake to receipt while wallets waited 3 s. The
queue was in the relays, which were busy with TLS handshakes.

## Bulk traffic on the same link

With 50 feed subscribers on each validator, every seal sent 6 MB at once and p99 rose from 32 ms to
105 ms: votes queued behind it on the machine's link. Separate threads had not been enough. Feed replies
are now [paced](pacing-the-feed.md). Seals for a validator that is catching up are as large, so they go in paced
pieces too, by reasoning rather than measurement. That slowed a local transfer from 200 MB/s to 60.

## What limited it next

Near 18,000 tx/s a follower spends about 1.5 cores on proofs, 0.5 on bodies (0.19 of it decoding two
curve points a transaction, 0.17 signatures), 0.25 on replay, 0.18 on voting and 0.45 on its tunnel.
Closing a seal of 6,000 transactions stops replay for 17 ms to encode and hash and 10 ms to write, on a
quiet thread, and for several times that on the busy machines. Neither glibc's allocator settings nor
jemalloc made a difference that we could measure. Two things were not built: writing the archive on
another thread, and having signers add up a batch's ciphertexts so that others decode one sum.
[Tags and hints](cheap-bodies.md) later removed most of the cost of bodies.

## Two holes found by reading

- A validator that was fetching seals dropped arriving bodies, to save work. If the only peer with
  those seals then died, and the rest needed this validator's acknowledgement to make the seals again,
  nothing could commit. It now keeps bodies whenever its log waits for one.
- Only a seal lets the log and its bodies go, and a seal needed a commit. Replaying one old call to an
  idle ledger would have filled every validator's memory. Refusing calls past a limit would have
  blocked the commit that clears it, so 32 MiB of refused bodies now close an empty seal.
