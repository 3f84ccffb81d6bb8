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
| Also a least gap, from a budget of a quarter of each validator's cores (an eighth on a shared machine) | Right for one machine. On 60 machines it was 12 ms, and by arithmetic three records in ten arrive within that of the last |
| Entries paced by the proposer, and broadcasts by the core | Each was reasonable and they added up. On 60 machines, 2 ms apart with 0.5 ms syncs, the way from sending a body to its receipt took 15.6 ms on average |
| **The gap as an average with a burst of four; entries made just as the broadcast leaves; origins told of commits at once** | Chosen |

A wrong guess: when the whole benchmark managed only 350 tx/s on 60 processes, we blamed this cost.
The validators' own histograms showed 73 ms from intake to receipt while wallets waited 3 s. The
queue was in the relays, which were busy with TLS handshakes.

## Two holes found by reading

- A validator that was fetching seals dropped arriving bodies, to save work. If the only peer with
  those seals then died, and the rest needed this validator's acknowledgement to make the seals again,
  nothing could commit. It now keeps bodies whenever its log waits for one.
- Only a seal lets the log and its bodies go, and a seal needed a commit. Replaying one old call to an
  idle ledger would have filled every validator's memory. Refusing calls past a limit would have
  blocked the commit that clears it, so 32 MiB of refused bodies now close an empty seal.
