# Two formats on one ledger, and where its request keys live

[Request keys](request-keys.md) says why a request no longer spends a nullifier. This is the
validators' side: how a released ledger gets there, and how it holds the keys.

## Telling the formats apart

Format 1 put no version in a statement, a motion or a seal's header. Their hashes are ids, are signed,
and chain the seals, and a released log holds them as bytes. So none of that could move.

| Option | Why not, or why |
| --- | --- |
| A second set of types, and a variant wherever a transaction is used | Every reader of rows, in wallets and contracts too, would be written twice |
| The version in the file that holds them | A batch, a genesis, a wallet's saved row and a receipt would each need their own, and the id would not bind it |
| **One struct with a `format`, written bare in format 1 and behind a mark later** | Old bytes decode wherever they lie. It costs 8 bytes a transaction, and boxes whose size is checked when they are encoded, not by their type |

Only the last was built. Rows in a seal's files leave the mark out, since every wallet reads them.

## The switch

The seal that the switch closes holds records of format 1, yet its root must be the first valid one
of format 2. I first meant to close two seals with the one entry, an old one and an empty new one. But
a validator that had fetched only the first would skip the entry as done. Making the format a public
field solved that and more: the old seal carries the change, so a fetched seal, a checkpoint, a
wallet's feed and a later act all deal with it by code that was already there.

A test ledger needs small filler to fit its disk. The plan was to age it in format 1 and then switch,
but its genesis must then be in format 1 too, which no program can prove any more. Filler holds no
requests, so it is simply always in format 1, whatever the ledger's format.

## Not in the checkpoint

At 20,000 transactions a second the window holds 20 million keys, which are 200 MB. A checkpoint is
then cut every 5 s on the replay thread, and written again at each merge. So the keys are only in the
seals' evidence files, and a restart reads 63 of those. The price: damage to one of them is handled
like a lost checkpoint.

## The table

Replay looks up and adds 64 keys for each transaction. `replay_bench DIR --replay 800`, in µs of the
replay thread for each transaction, on a shared 32-core machine at a load of 40 to 70, alternately:

| Table | Replay | Longest closing of a seal |
| --- | --- | --- |
| Linear probing in 1,024 shards, rebuilt to drop expired keys (`b832276`) | 19.4, 19.3, 19.9 | 3.0 ms |
| **Buckets of one cache line, whose expired slots are used again** | 15.9, 16.8, 17.4 | 3.7 ms |

The profile put much of the time in prefetches, so I expected huge pages to help. Linear probing in 128
larger shards on huge pages took 19.2 and 21.6 µs against 17.1 and 21.3, and closing a seal rose to
19 ms. It was not committed. A library's hash set was ruled out by reasoning alone: all shards fill
together, so they would all double within the same few milliseconds.

The table is still the largest cost of replay, and about 600 MB at that rate. Fewer keys in a
transaction would cut both in proportion. Its buckets were [later widened](twenty-thousand-again.md#the-table).

## What the simulator needed

Real copies of a wallet pick the same notes, so a nullifier stops the duplicate before a key has to.
A key's last seal is also one moment in 16 s. So the simulator sends some committed transactions again
with other nullifiers, half of them just as their root leaves the window. Keys dropped a seal early
were then caught by seed 191. Leaving old roots valid at the switch was missed by 1,500 seeds, since no
honest wallet names one, until a late sender did so on purpose.
