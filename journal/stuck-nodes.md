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
