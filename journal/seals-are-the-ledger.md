# The chain of seals is the only copy of the ledger

## The problem

Four things need the ledger's history: the wallets' feed, `audit`, a validator that has fallen
behind, and a restart. The usual design gives them three stores: a log kept for audit, feed files,
and a snapshot of the state. An aged ledger's feed alone is 16 GB on test machines with about 24 GB
free, and each store would need its own checksums, transfer and recovery.

## Options

Only the first was built. The others were rejected by reasoning.

| Option | For | Against |
| --- | --- | --- |
| **Seals serve all four** | One format. A transfer resumes at any seal, from any peer, and is checked by the hash chain. The nullifier files need no log, and damage to them needs no peer | A blank validator must index every nullifier itself |
| Send the nullifier files as a snapshot | No indexing on arrival | The feed's history must be sent anyway, so this adds 30%. The files are each sender's own, change under a long transfer, and no chain vouches for them |
| Keep the consensus log for ever | Refused transactions could be audited too | About twice the disk, with no help for the feed |

The cost was measured. Rebuilding 100 million nullifiers from 16 GB of seals on one thread, with
every hash checked, took 118 s and 1.9 GB on a heavily shared machine (89 s of CPU). That is what
a blank validator spends beside the network, and what a damaged run or checkpoint costs. It needs
no separate bulk code: the more nullifiers await saving, the deeper in the tree they are written.

## What follows from it

- **An index lists only synced seals.** The first idea was to write both together and check the
  tail's bytes at opening. Writing the index after the sync makes a valid entry the proof, so
  opening reads one small file. A killed process loses its unsynced seals, which the log still has.
- **No finished file is written again.** Each opening starts a new segment, and a repaired seal goes
  in a file of its own. Repair in place would have needed an offset from the very index that may be
  damaged. It also lets 60 validators on one machine share an aged history by hard links.
- **The checkpoint and the list of runs are one file**, so they cannot disagree.
- **A damaged seal does not cut the archive short.** A rebuild stops before it and goes on from a
  peer's copy. Cutting would have thrown away good seals that a small cluster may need.
- **Audit takes refusals as recorded**, since refused transactions are in no seal.

## The log beside it

Bodies and consensus writes share one log, so one sync covers both. A frame is written only after
the one before is durable, so a bad frame with a successor is damage, and one without is a torn
write. Frames start with their segment's random salt: neither a reused file's old frames nor bytes
that a client chose can pass for a successor. A flipped bit in the very last frame looks torn, and
leaves the disk one group old, which recovery must allow for anyway.

Dropped segments are reused, so that a sync seldom changes a file's size. Preallocation was not
built: `log_bench`, with seals and merges on the same ext4 disk, left little to gain (one run each,
shared machine, a sync every 5 ms).

| tx/s | p50 | p99 | Longest |
| --- | --- | --- | --- |
| 2,000 | 0.83 ms | 3.5 ms | 21 ms |
| 20,000 | 0.65 ms | 6.2 ms | 18 ms |

## Ageing

Filler is made and hashed in parallel, then chained and absorbed by the real `Ledger`. 50 million
notes took 98 s on four shared cores and 2.8 GB of memory. They fill 20.75 GB (16.0 of seals, 4.75
of nullifiers), and the folder, sampled twice a second, was never larger than that. It reopens in
0.7 s. Auditing it takes 129 s.
