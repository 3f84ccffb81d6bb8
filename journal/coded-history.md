# Coding old history

## The problem

Every validator kept every seal: 1,798 bytes a transaction in format 1, and about 3,400 in format 2.
At 60 validators that is sixty copies of data that is read only by restores and audits. The aim was
400 bytes, with any minority of disks still allowed to fail, and memory that does not grow.

Reed-Solomon with `k` a third of the validators gives 3,200 / 20 = 160 bytes. The nullifiers, which
every validator needs whole, are the rest. The alternatives below were weighed on paper, not built.

## What the ledger records

The first sketch kept each segment's 60 shard hashes and holdings in replicated state. That is 2.6 KB
for each 256 MiB of history, so 10 MB for each terabyte, in memory and in every checkpoint. Instead
the descriptions form a hash chain on disk, and the ledger has its end, in one system field. This
needed no change to the seal's format, and checkpoints, catch-up and audit carry it as they do any field.
The price is a walk of the chain at each start, one small file for each segment.

A validator's completeness is not replicated at all. It follows from its own disk and the chain, and
a record of it could only be stale.

## Who decides a segment

| Option | Why not |
| --- | --- |
| A fixed rule, such as every 256 MiB | A budget of a few MiB could never be met, and the rule would have to change with the validators |
| One log entry to plan and one to record | A plan whose holders have left stays in the ledger's state, and needs a third kind of entry to cancel it |
| The leader computes the hashes, and the others check their own | One faulty leader gets a wrong hash agreed for a validator that was down |
| **The leader names the seals by a message; everyone computes every hash** | Chosen. Each validator computes all 60 shards, where one would do |

An unrecorded shard can be replaced by another leader's plan, so the danger is a report that outlives
its shard. It has the same answer as in Raft: reports count only in their own term, and a leader plans
only after replaying its predecessors' entries.

The nonce is checked when the record is proposed, against the consensus core's view of that voter. The
core learns a new nonce before it logs the rejoin, so a wiped validator's old report is never recorded
after its rejoin. If it is recorded before, the validator sees the record before it is trusted, and
counts itself as lost.

## The layout

Coding each part of each seal alone would let a reader fetch exactly one file, but a quiet ledger's
seals are a few hundred bytes, and would be all padding. Cutting a segment into `k` long pieces would
put a range of scan files on one holder, whose link then limits a restore. Stripes of 4 KiB blocks,
over content sorted by part, spread every range over `k` holders and waste under two stripes a read.

Readers choose any `k` holders, not the first `k`, which hold the plain data. Decoding costs less than
the hot spot would: a third of the validators would serve every restore.

## Snapshots

A checkpoint must be checked against the seals, but hashing all public fields in every seal would
cost each commit for the sake of a rare event. So only a seal that records a segment has the hash.
Nullifiers carry their positions, so the set as of that seal is the present set less its newer entries,
and no validator keeps a second copy or pins any file.

The first plan put request keys in the checkpoint. At 20,000 transactions a second they are 200 MB, so
they are read from the last 64 seals instead, and those stay whole. That had a cost nobody had planned:
an aged ledger's last 64 filler seals are 300 MB, and could not be dropped until 64 more had closed.
Ageing now ends with a window of empty seals.

## What was wrong at first

A damaged seal among the last 64 made a restart erase the nullifiers and rebuild them, which was cheap
while all history was at hand, and means fetching terabytes once it is not. The validator now waits for
a copy of that seal. It falls back to erasing only if a peer lacks the seal too, since the peers may
then need its vote.

`ready` had two meanings: the validator takes calls, and its disk counts. A leader that is rebuilding
made `pledger status` say that the cluster could not commit, so the first is now `serving`.

Ageing with a budget of a few MiB made one segment of each filler seal, and each costs every disk four
syncs. Six million notes among ten validators took minutes. Ageing now makes about 32 segments.

The simulator's check excused a lost disk for only one segment, and so failed one seed in 1,900: four
disks were wiped after they reported, and the record followed before the leader had missed them. That is
allowed, since those four are then part of the minority that may be lost.

A validator that was fetching a snapshot ignored requests for seals. With one blank disk that costs nothing.
On 60 machines with 29 blank ones, half of all requests timed out, and each doubled the asker's patience, until
it outlasted the snapshot's own. Thirty snapshots started again, and the last validator was trusted after 91 s.
Such a validator now answers that it has no ledger open. The answer is kept apart from "I lack that seal",
on which a validator may decide to erase its checkpoint.

## What was measured

With 60 validators on one machine of 32 cores, and 50 million notes (`bench/old-history join`), a shard
took 5.01% of its seals, and the nullifiers 200 bytes a transaction. A blank validator was trusted in 40 s.

A reader got only 148 MB/s through the relay. Validators that crowd one machine sleep between spells
of work, and each chunk of a read waits out two such sleeps. With the sleeps off (`cores = 2`), a smaller
ledger on a busy machine gave 281 to 384 MB/s, against 149 to 182 with them. Separate machines do not sleep.

## On sixty machines

Each case ran once at 2,000 requests a second. The first set of machines had half the usual cores, and its
busiest validator used 68% of them with no history at all. Every answer was right in all runs.

| Case | 2 cores, 5 million notes, 3931611 | 4 cores, 7d75d5e |
| --- | --- | --- |
| A young ledger: commit p99 | 52 ms | 46 ms |
| Coding a backlog | 100 ms | 55 ms |
| Filters for a tenth of the nullifiers, and their files kept out of the page cache | 121 ms | 64 ms |
| 29 disks wiped, and then 29 more: seconds until `status` allowed more | 70, 133 | 31, 32, with 2 million notes |
| Five validators added and five removed: seconds from the act | 56 | 28, with 2 million notes |
| A restore with 29 validators down: seconds | 25 | 20, with 2 million notes |

The 133 s is the fault described above, which was fixed between the two. Since the machines and the ledgers differ too,
the table does not show what the fix alone gained. On 2 cores the voters changed just after the traffic had ended,
and a time limit ended the audit after the wipes, so both cases were run again.

A restore with 29 down ran at only about 40 to 80 MB/s, by the sizes of the formats. With one down it ran at 145. We have not traced either.
