# What a wallet has to read

## The problem

Every start read detail files from the wallet's waypoint to the head, since a store cannot tell that it is an
old backup ([finding notes](finding-notes.md#where-a-wallet-resumes-and-where-details-begin)). That was 963 bytes a
transaction in format 1, and format 2 would have made it about 2,100. A new member scanned from the genesis,
and one receipt read the whole ledger again. All three grow for ever. Whatever replaced them had to keep the
rule that a wallet's fetches do not depend on what it owns.

## Coming back

A wallet's own attempts name roots from before it stopped, so they commit within a window of roots or never.
The store does not know at which seal it stopped: saving every seal would write four times a second, and the
cursor follows what the wallet owns. It does know that it had not reached the next waypoint. So details end a
window after that one, which is 64 to 114 seals after the stop. Exactness does not rest on this number.

That leaves a transaction which the store knows nothing of. The options for it:

| Option | Outcome |
| --- | --- |
| Fetch details from its seal on | Shows the seal. It was the rule for a second copy |
| Scan on to the head, then fetch details from its seal | Still shows the seal |
| Scan on, then read again from the last waypoint, saving waypoints as usual | No waypoint can be saved past the seal, so the last one names it to within 50 seals |
| The same, saving waypoints only while details are being read (built first) | A test with a crash at four moments caught it. The saved waypoint moved the next start's span of details, and whether the wallet then turned back told which side of the new end the seal was on |
| **The same, saving no waypoint until the wallet has caught up** | Chosen. A relay learns one bit: whether the store was old. An interrupted catch-up scans again from its start |

A wallet that is already at the head has nowhere to scan on to. It now waits for a timer that has ticked every
3 s since its start, which hides the seal among about twelve on a busy ledger and not at all on an idle one. Waiting for the next waypoint would hide it
among up to 50, but an idle ledger never gets there, and the wallet's balances stand still meanwhile. It goes on
proving under the last root that it applied, since a pause in its sending would show the seal.

## New members

A wallet needs the frontier and the public fields. The header commits only to the first. Only the last option was built.

| Option | Why not |
| --- | --- |
| A validator serves and signs its own checkpoint | No later seal contradicts false fields, so one validator's lie would go unseen. Validators would also have to keep old checkpoints, and a blank one would have none |
| A hash of the fields in every header | It needs the same storage and a new route, and 32 bytes in every seal |
| The snapshots of coded history | There are none below seven validators, and only the newest is kept |
| The state in the scan file of the admitting seal | 3,040 followers would each fetch all the members' records at each act |
| **The state in the detail file of every seal with an act** | Chosen. It is signed, coded, repaired and audited with the seal, by code that already exists |

The ledger does not know which acts admit, so all have it. The price is one copy of the public fields for each act.

I nearly missed that a listener can depend on seeing every seal. The one that notes the ends of periods would have
taken the first seal after a skip for the end of the last period that was named, and shown a wrong seal for it.
Listeners are now told of a skip.

## Receipts and statements

The store keeps both rows of each own transaction, so a receipt is one proof. Fetching just that seal would have
needed no storage, and would have shown it to the relay. A statement comes from history. The test of release 0.1's
files showed that history merges a member's opening transactions into one entry while a statement lists each, so
those are read from the genesis.

## Measured

**Coming back**, with `wallet_bench` at 2,000 transactions a second in format 1, whose scan rows are as large as format 2's. After 150 s
off, an exporter read 105, 108 and 100 MB, and after 45 s 61, 53 and 56 MB. So each further transaction cost about 230 bytes by
difference, against 241.6 while following; the span of details varies with where the stop fell. That span adds about 33 MB to each start, so the
average falls under 300 bytes only after about five minutes off, and by arithmetic after about twelve in format 2.

**Over 50 million notes**, with `bench/long-ledger-wallets`, five validators and one relay on one machine of 32 cores, beside the filling of a
nullifier store. A new member's first draw was committed 1.7, 1.6 and 1.4 s after its wallet started. Its receipt took 1.0 s each time, and its statement
0.2 to 0.4 s. One restore from the seed took 103.5 s, at 196 MB/s.

**The restore's speed.** I expected to have to work on the HTTP client and the pacing of the feed. Neither was the limit: the 46 MB/s
was measured under a relay's allowance of 64 MiB/s for one member, and with the allowance at 192 the restore runs at it, on half a core of the wallet's. From coded history,
at seven validators and 4 million notes, it ran at 201, 196 and 199 MB/s. Both were on loopback, not on a limited link.

**Files that were fetched twice.** In that restore the relay passed on 20.3 GB where the files hold 16. A relay refuses a member that is at its
allowance. The wallet took that for a failed source and asked the spare as well, and when the allowance came back both requests were served. These are
three restores each over 6 million notes, with three validators and one relay on a busy machine:

| After a refusal | GB passed on | Seconds |
| --- | --- | --- |
| Ask both sources until one answers | 2.48, 2.37, 2.38 | 12.6, 11.9, 12.2 |
| Ask only the same source again | 1.94 each time | 9.9, 9.9, 9.8 |
| **Start the request again at the other source** | 1.94 each time | 9.7, 9.8, 9.9 |

The second would let one relay that always refuses hold a wallet up, though its other relay is willing.

## Fetching only one's own boxes

Nothing was built. A restore reads about 2,100 bytes for each transaction, of which a member needs the 240 of the
scan row and its own boxes. These figures are arithmetic, not measurements.

| Option | Why not |
| --- | --- |
| Ask for own seals among decoys | The busiest exporter is in every seal, and a quiet one's seals are those that two of its restores have in common |
| Ask for own rows under encryption to a validator, as calls are | The validator could group the rows as one party's, which links that party's transactions: the thing that nobody may learn |
| Two-server private retrieval, by XOR | It is private only while two validators do not compare queries, and today no number of validators learns whose a transaction is. Each query also makes both read the whole segment, which a coded one must first rebuild from 20 others |
| One-server private retrieval, on lattices | A pass over the data for each batch of queries, on validators' spare cores, and no library in Debian. The number of queries must be padded to the busiest member's, or it shows how busy a member is |
| A running summary of its notes in each own box, so that only the last is needed | It restores balances, but not history or the answered references that exactly-once needs. It does not fit the box either |
