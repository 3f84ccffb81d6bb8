# What the order of rows shows of their regions

## The problem

No seal or feed may show a transaction's region. No field does, but [an outside tester](outside-check-of-0.7.md#what-the-order-of-rows-shows) found that neighbouring rows were of one region 29% of the time, and 42% on a machine that stalled, where chance gives 25%. There are two causes.

1. A batch is what one validator took at one moment, and its rows stayed together.
2. What one slow link or stalled validator holds up reaches the leader together.

**The first is fixed from format 4 on. The second remains, and no order of rows can remove it, so the aim is not met.** A second reader has checked the proof below.

## The options

| Option | Why, or why not |
| --- | --- |
| **Mix all the records of one log entry** | Chosen. The entry is whole before any of it is judged, so no commit waits |
| Sort an entry by its records' ids | Anyone can compute those, so each fall in the order would show where an entry ends, and with that each burst |
| Mix each batch by itself | Its rows would still be neighbours |
| Mix a whole seal when it closes | A receipt gives the position, so it would wait for the seal. That is 125 ms on average and 250 at the p99, where the targets leave 165 to 230 for everything |
| Give receipts at once, and move the rows when the seal closes | A commit takes less than a seal. So a transaction that a wallet sent only after another's receipt can be in the same seal, and wallets book requests in the rows' order. No validator can tell which rest on each other, so it must keep every such pair in order |
| Give each record a random free place among the next hundred milliseconds' rows | Reasoned only. It would hide stalls that are shorter than a commit. But places that stay free need filler that looks like a transaction, with a proof, and every reader would fetch that |

A record's place follows from a hash of its body's id, which covers a random salt and two signatures that no seal has. So the order within an entry depends neither on the origin nor on the arrival, and a reader cannot work it out.

Two kinds of entry keep their batches together:

- All entries before the switch to format 4, since a validator of release 0.6 must make the same seal.
- One that has an act, or a record that reads a field to which a batch adds. [A batch's sum](batch-sums.md) is added after its records, and an audit, which adds row by row, must get the same verdicts. No transaction of the pool or of an auction reads such a field.

## Why the rest has no fix

The ledger must go on when a region is cut off: elsewhere no wait may be over 5 s. So take a region that is cut off for longer than that, and a member there who later reads the ledger.

1. The others' transactions of that time have committed, and are in seals that are dated within it.
2. No transaction that the region sent after the cut can be in those seals, since none could reach a majority.
3. So that member knows of every row in them, but for those that were on their way at the cut, that it is from elsewhere. This holds for any order of rows, and filler does not change it.

Only making everyone wait for the slowest region would prevent that. The same holds, more weakly, for any delay that one region has and the others are spared: its rows are missing from one seal and come in a later one, each with the older root that it was proved against.
So "no seal may show a region" can hold for what a seal contains, and for how the records of one entry are ordered. It cannot hold for when a transaction commits.

The proof covers delays that move a row to another seal. For shorter ones, the last option in the table would work at its cost, so there we have only chosen not to build it.

## What it gains and costs

In `RowOrder.RowsThatOneValidatorTookTogetherDoNotStayTogether`, two validators each take 40 transactions at one moment. The origin changed once in those 80 rows, and now must more than 26 times, where chance gives 40.

`crossings_bench --validators 15 --share-of-peak 0.2` has no stalls. These are the shares of pairs of rows that are of one region, in one run each. Their standard error is 0.5 to 0.7 points.

| Transactions a second | Order | Neighbours | 50 rows apart | From call to receipt in Singapore, median and p99 |
| --- | --- | --- | --- | --- |
| 80 | By batch | 20.8% | 21.9% | 176, 177 ms |
| | Mixed | 20.7% | 21.7% | 176, 177 ms |
| 1,460 | By batch | 22.8% | 22.1% | 177, 179 ms |
| | Mixed | 21.9% | 22.0% | 177, 179 ms |

So a calm ledger had hardly any hint to remove, since nearly every batch there has one record. Mixing matters when batches grow, under overload or in a burst. **We infer that most of what the tester saw came from stalls, and so would still be seen.** That check has not been repeated.

Replay does one more hash and one more copy of each record. The log of attesters has a line for each run of rows with the same signers, so at worst one of 12 bytes for each row.
