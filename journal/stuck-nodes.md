# Nodes that are stuck

## The problem

A disk counted as failed only if it returned an error, and a node as healthy if it answered. A disk that hangs, or that is full while the log goes on in old segments, does neither.
Such a node blocked elections, kept the lead, or counted in the margin, among validators and in wallet groups alike.

## The decision

The consensus core has one notion for all of them. A node is *stuck* when its oldest unfinished write of the log, or its host's work on commits, has made no progress for three seconds.
The host only reports since when it has been busy. A validator reports replay and the room for seals. A group's member reports its store's thread, and a wallet's loop that has been silent for seven seconds.

| Option | Why not, or what it gave |
| --- | --- |
| Report a hang as a failed write | That makes the core deaf. If all disks are slow at once, nobody votes |
| Restart the node | A restarted majority waits for everyone |
| Hand the lead to a follower that is not stuck | Followers would have to say so, which changes the messages. Resigning needs no message |
| A stuck node never campaigns | It may have the only log that the others would vote for. `AStuckNodeWithTheOnlyWholeLogLeadsUntilAnotherHasIt` shows the case |
| Resign after a fixed time | If each job takes longer than that on every member, no leader of a group ever opens its wallet |
| Resign, campaign last, and double the patience at each resignation | Chosen. The doubling stops at 96 s, and is forgotten after ten minutes |

A stuck validator still takes calls. Refusing them would stop a cluster whose disks are all merely slow.

Three seconds is a guess between two harms. It is ten elections long, but a busy machine's sync can take over a second, and a group's change of leader makes proofs again. We did not measure other values.

## Faults that hang, crawl or stay silent

The harness's disks and links failed at once and cleanly, and it used no names. So it passed release 0.3, in which trials then showed most of the STALL bugs.

| Need | Options | Chosen |
| --- | --- | --- |
| Hung disks and bad sectors | FUSE, a loop device and `fsfreeze` need root or a device that CI may lack | A preloaded library. It misses reads through `stdio` |
| Delay | This kernel has no netem. A TCP proxy would change the addresses, and acknowledge for the peer | A process that overhears frames and sends them again later |
| Silent names | A preloaded `getaddrinfo` would leave out the resolver's own timeouts | Two small name servers, and the real resolver |
| Judging the simulator | In a storm faults overlap and soon end, so a stall proves nothing | One lasting fault after the books are checked |

| Fault | On release 0.3, or with the fix taken out |
| --- | --- |
| `hang_validators_disks` | No status showed it in 120 s (STALL-5) |
| `hang_the_next_leaders_disk` | No commit in 120 s (STALL-2) |
| `ruin_validators_sectors` | The validator was not ready in 120 s (STALL-11) |
| `silence_the_first_name_server`, `silence_a_sites_names` | A restarted part was not ready in 120 s (STALL-6) |
| `hang_a_members_disk` | The group still said that one may fail after 120 s (STALL-5) |
| `ruin_a_members_sector` | With the first sector bad, the member was not trusted in 120 s (STALL-21). Two runs with a later sector passed |
| The staged copy of a store over a thin link | Over three times the store was sent (STALL-10) |
| `copy_a_store_over_a_poor_link` | Nothing on the tiny store of a short run. On a grown one, a build from before the fix of STALL-10 had no copy in 120 s |
| `hang_wallets_disks` | Nothing. Release 0.3 already reported it |
| The simulator's lone faults | Three planted bugs, for STALL-5, 2 and 11, break 10, 5 and 12 of the first 60 seeds. Its poor links have no planted bug |

They also found [STALL-20](bugs/STALL-20-hung-voter-backs-a-loser.md) and [STALL-21](bugs/STALL-21-bad-first-sector-of-a-members-store.md).

We first required a member whose disk hangs to say so. A leader with such a disk once fell silent instead, which is no false sign, so the check allows that.
