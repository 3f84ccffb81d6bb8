# Carrying out a change of the validators

[changing-voters.md](changing-voters.md) is about the consensus core. This is about everything around it.

## Who vouches for a newcomer

A validator that was down, a new relay and a wallet that restores all have to accept a validator that
their charter does not name, perhaps when no founder is left to ask.

The plan was for the newcomer to show the acts that admitted it. That does not work for most readers. An
act is valid if a majority of the governors of its day signed it, and the charter does not name the
governors: they are in the founding act, which the ledger's id does not cover and which wallets and relays
do not have. The proof would also need every act that ever changed the governors, each whole and up to
512 KiB, and those are in evidence files that may have been coded.

So the validators restate each change as an update, signed by a majority of the voters before it, as light
clients of proof-of-stake chains do. The chain of updates starts from the charter alone, and one function
checks it for validators, wallets, relays and `pledger status`. The audit also checks that each update is
the one that the acts call for. The price is the usual one: the keys of a majority of an old set can forge
a later history for a reader that starts from before it.

## Three updates, not one

With one update for each act, the next update needs a majority of a set that may never come to exist: add
three validators to three, let none of them start, and nobody can sign the update that removes them again.
So admission is apart from voting, and the voters of an update are named only once a majority of them
answers. The third update exists because the joint quorum still needs the leavers after the second.

## Two views of the set

Connections and signature checks use the newest set that a node has heard of, from anyone. Replay uses the
set at its last seal, which is the same everywhere. Checking signers only when a body arrives would not do:
validators hear of a removal at different moments, and one that refused a body in the log would never
acknowledge it.

## Strangers in the mesh

A handshake used to fail for an unknown certificate, so nothing could be shown. Now it succeeds, the two
ends swap their updates and hang up, and the next handshake is an ordinary one. No frame is ever taken from
a connection whose certificate was not verified in its handshake. The higher id now dials, since the lower
one may not know that there is anyone to dial.

## Shards for a joiner

Coding every segment again for the new set would rewrite all history at each change. But a row of a Cauchy
matrix depends only on its number and on `k`, so a segment has up to 255 shards whether or not anyone made
them. A joiner takes the one that its id gives. That is why a ledger has at most 255 validators in its life.
Reusing the numbers of removed validators would lift the limit, but then a shard's number would depend on the
history of the set and not on the segment's description alone.

## Relays

HAProxy can reload, but every member would then connect again, three times for each change. It can also add
servers while it runs, though not backends, so the configuration has spare ones. A server that is added takes
no defaults, and its health check does not use TLS unless told to. The first test with real processes passed
in spite of that, since the founders that were left served the feed. The one that replaces every founder did not.

## Checking the rule

`tests/membership` has a model that shares no code with the core, with rejoins, blank disks, acknowledgements
that outlive their disk, and old disks that may hold any log of their day. An election is one step in it, so
it says nothing about votes that are in flight across a restart. With joint entries, no search lost a commit:

| Change | Terms | Restarts | Entries | States |
| --- | --- | --- | --- | --- |
| 4 to 3 | 3 | 1 | 4 | 46 million |
| 4 to 3 | 2 | 1 | 5 | 7 million |
| 4 to 3 | 2 | 2 | 4 | 74 million |
| 3 to 4 | 3 | 1 | 4 | 60 million |
| 3 to 4 | 2 | 1 | 5 | 8 million |
| 3 to 4 | 2 | 2 | 4 | 76 million |
| One of 3 replaced | 3 | 1 | 4 | 67 million |
| One of 3 replaced | 2 | 1 | 5 | 12 million |
| One of 3 replaced | 2 | 2 | 4 | 92 million |
| 3 to 5 | 2 | 1 | 4 | 95 million |
| 5 to 4 | 2 | 1 | 4 | 81 million |
| 5 to 3 | 2 | 1 | 4 | 95 million |

Changing in one entry loses a commit with two terms and one restart, from four voters to three and also from
three to four. Letting old disks be a minority of only the new set loses one from three to five, with two
restarts. Both histories that the rule was made for are thus found unaided.

The core's random storms met the loss once in 1,500 seeds. So the simulator of the whole system has a fault that
waits for a change, cuts the leader off with a bare majority of the new voters, and then rolls its disk back.
With the one-entry change planted, four of the first hundred seeds gave one seal two hashes.

## A joiner's addresses

Release 0.2 enacted a joiner at a live validator's address, which then held up every later change. The rule cannot be
part of replay: founders' addresses are settings, and acts that 0.2 carried out must keep their effect. So it is policy, before
an act is ordered. But a wallet behind a relay does not know where the founders are.

| Way for the wallet to find out | Why not |
| --- | --- |
| Connect to the address | Wallets cannot reach validators, and any clerk could make one dial anywhere |
| A new route that lists the addresses | Relays of 0.2 would not pass it on |
| A new kind of call | Validators of 0.2 would call it invalid, and the relay would then limit the member |

So it sends the act with no signatures. A validator judges the addresses before it counts signatures, and one of 0.2
just answers `under_signed`. The same check then stops a signed act, whichever release made it.

## A command from a later release

An unknown command in the log used to order nothing, so an older validator would have gone on with another ledger.
Halting the process at the first sight of one would let one upgraded leader take down all the others, and a cluster that has
stopped needs nearly every validator to restart. So a follower only declines the entry, says why, and fetches no seals past it.
It goes on by itself if another leader drops that entry. A value that has already committed cannot go away, so
there the validator halts until it is started again.
