# Our own consensus core

## The problem

Sixty voters must order a few thousand small entries a second, lose nothing when a disk comes back
old or empty, and hold an acknowledgement until a batch's bodies are stored.

## What was tried before writing one

These figures were taken before the design, one short run each, on shared machines.

| Option | What was found |
| --- | --- |
| etcd 3.4.23, 60 members | At 2,000 tx/s with bodies, p99 0.84 to 2.8 s; 4,530 tx/s at best; no commit for 30 s or more from a cold start. It could order digests alone (200 a second, p99 67 ms), but a member on an old disk votes at once, and it cannot wait for bodies |
| libraft 0.15.0, the only C or C++ library in Debian 12 | Lost an acknowledged write in 4 of 5 staged runs with 60 processes, since a follower acknowledges its last index. It also commits old terms' entries by counting, and commits nothing under steady load when acknowledgements lag by 20 ms. Failover took 1.5 to 2.9 s |
| NuRaft, braft | Not packaged for Debian 12; not tried |

The recovery rule changes the quorum test itself, which no library lets its user do. So the core is
ours, and each of those faults is a test.

## Choices inside it

**The leader tells a node that its rejoin has committed.** The obvious way is for the node to meet
the entry in its log. A node that catches up from seals skips it, though, and the leader would log
another, which could be compacted away in turn. The leader remembers the index and sends it in
every append. Only reasoned; the other way was not built.

**Reads have no messages of their own.** A request rides on an acknowledgement and the answer on an
append. Retries and changes of leader then need no code. 500 reads from 5 nodes take under 40
messages in the test.

**Broadcasts are paced,** at 100 µs for each message sent. Batching only when the loop is busy would
keep the leader's loop at 100% by construction: at 60 voters a round costs about 3.5 ms of CPU (118
messages at 30 µs). With the pace, 3,300 proposals in a second take under 23,000 messages in the
simulator. The cost is up to 6 ms before an entry leaves, and as much before its commit is told.

**A commit notice is cut to the last entry sent.** A notice of the leader's own commit point never
matches on a follower that steadily lags, so that follower would apply nothing.

## Can the tests fail?

Twelve rules were removed, one at a time. The last column is random storms at 3 and 4 voters, 1,000
seeds each, with the first version of the storm, which drew every kind of fault equally.

| Removed | Staged tests | Seeds that failed |
| --- | --- | --- |
| A recovering vote needs its pre-vote's nonce | caught | 0, 0 |
| An acknowledgement counts only from the rejoin | caught | 0, 0 |
| A new nonce resets the matched index | missed; test extended | 96, 149 |
| A vote names the candidate's nonce | caught | 0, 0 |
| Bodies before the entry | caught | 1,000, 1,000 |
| Commit only what matched this leader | missed; test extended | 0, 0 |
| Recovering nodes are not trusted | caught | 126, 0 |
| Blank disks raise the quorum | caught | 0, 0 |
| Acknowledge the matched index | caught | 47, 53 |
| Acknowledge only what is synced | caught | 369, 499 |
| Old terms do not commit by counting | caught | 0, 0 |
| A read needs a later broadcast | caught | 165, 368 |

Random runs missed half of them, so a clean storm says little about the rare rules: the staged
tests carry those. The storm now draws a few kinds of fault for each seed.

With that storm, 40,000 seeds at each of 3, 4, 5 and 6 voters and 500 at 60 broke no promise.
