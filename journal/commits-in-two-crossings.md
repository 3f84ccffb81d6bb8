# A commit in two crossings

## The problem

At [full size](where-the-time-goes.md), a transaction took 340, 351, 291 and 243 ms from sending to its receipt in Singapore, Hong Kong, Dubai and Virginia. Their round trips to a majority are 168, 196, 120 and 95.
The batch went to the leader, the entry to the followers, their acknowledgements back, and the leader's notice to the origin. An origin that counts the acknowledgements itself needs only two of those four crossings.

A prototype had every follower acknowledge to every other. Among 60 that is about 5,000 messages a second each. It also showed that reads must then wait for more than the leader's commit.

## Who tells whom

Only the last row was built. The counts are reasoned, for 60 validators and 90 entries a second, against about 120 messages for each entry before.

| Option | Messages for each entry | Why, or why not |
| --- | --- | --- |
| Everyone tells everyone | 3,500 | Too dear |
| The nearest majority tell each of the entry's origins | About 420, of which 240 cross regions | More than bodies cost |
| One gatherer in each region passes on its neighbours' word | About 100 | A lying gatherer could make an origin commit anything, which no follower could before. Tags for each pair would stop that, but need a new format, and a gatherer that stalls holds up its region |
| **The leader passes on its own region's word, and the rest tell the origin** | 110 to 190, nearly all inside a region | Chosen |

The leader's word for other voters is no new trust, since its notice of a commit is taken already. Passing through it costs nothing for voters beside it.

**The origin chooses.** Each follower could work out from the table of distances whether it is needed, and then nothing would be asked. But twelve equally near followers with slightly different tables would not agree on which three are the spares. So the origin ranks the voters and asks them, once a second.

**The cross-check** came with the leader's notice, so it would have put the two crossings back. A neighbour cannot just take the origin's word for the commit. So the origin names a checker, which is sent the same messages and then sends its mark unasked.
A whole region names the same one, so that it costs one more receiver and not twice as many. A slow checker costs its region at most the leader's notice.

## What keeps it safe

The leader's message names an index, and a follower counts no farther. That one rule replaced three of the prototype's.

- **Reads** wait for the highest index that the leader had named when they arrived. The prototype made every read wait for the leader's last index. Ours changes nothing where nothing is shared, so wallet groups and ledgers at one site are untouched.
- **A leader of 0.6** names none, so no follower gets ahead of reads that would not wait.
- **Changes of the voters or of the bound on old disks** stay with the leader, which names nothing while one is uncommitted.

A follower counts only trusted voters, by the starts in its own log.

| Check | Result |
| --- | --- |
| `order_sim` with `shared`, on 3 to 15 voters, with spares, second copies and changing bounds | 29,800 seeds, in which 760,000 commits were known first to a follower. None broke a promise of safety. One [never elected a leader](bugs/STALL-40-elections-in-a-change-of-voters.md), for an older reason |
| The same with the read rule taken out | 32 of 1,000 seeds fail. It is the planted bug `read-past-an-early-commit` |
| With acknowledgements shared before their sync | 132 of 1,000 fail. It is planted too |
| With recovering voters counted | **Not caught** in 9,000 seeds. Only `EarlyCommit.CountsOnlyTheNewestTrustedStartOfAVoterUnderThisLeader` holds that rule |
| `pledger_sim --liar --regions bench/regions.json`, on 7 to 15 validators, where the liar also shares what it has not saved | 625 seeds. Six ended a term by [moving the lead](where-the-lead-goes.md#a-liar), and the rest kept every promise |

## What it gains

In `crossings_bench`, which runs 60 validators in virtual time at 1,460 transactions a second, these are the ms from a call to its receipt. They include 4 for co-signing and about 5 until the next entry.

| | Frankfurt | Singapore | Hong Kong | Dubai | Virginia |
| --- | --- | --- | --- | --- | --- |
| The floor | 95 | 168 | 196 | 120 | 95 |
| The least through a leader in Frankfurt | 95 | 168 | 200 | 184 | 95 |
| Median and 99%, with nothing shared | 106, 112 | 273, 282 | 301, 311 | 226, 236 | 200, 209 |
| **With shared acknowledgements, and no other change** | **106, 112** | **181, 189** | **211, 221** | **197, 206** | **108, 116** |

Dubai's nearest majority lies away from the leader, so no one leader gives it its floor. Earlier runs had a 99% of up to 210 in Singapore and 246 in Hong Kong, all in the first 40 ms of a peak. We did not find why.
Sharing takes the bytes between regions from 17.4 to 17.8 kB for each transaction, and the messages among all validators from 69 to 78. **What that costs in CPU among 60 has not been measured.** Among 15 it is in the table below.

On real processes, 5267a85c and 1a1d7660 alternated three times with 15 validators at 2,000 requests a second. These are the medians of the phase `origin`, in ms. The later commit also has the seals and the placement, and began two of its runs with the lead in Hong Kong.

| | Frankfurt | Singapore | Hong Kong | Dubai | Virginia | All requests' median and p99, in s | Validators' cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 237, 356, 282 | 376, 370, 381 | 332, 331, 398 | 305, 262, 330 | 210, 210, 214 | 1.39, 2.08; 1.40, 2.53; 1.41, 2.17 | 9.8, 9.8, 9.7 |
| After | 348, 412, 254 | 224, 243, 215 | 223, 289, 243 | 204, 223, 221 | 114, 120, 128 | 1.29, 2.31; 1.36, 2.42; 1.34, 2.21 | 10.3, 9.9, 9.7 |

**The p99 did not improve.** In all six runs far followers waited seconds for bodies after each move of the peak, and Frankfurt's figures are those of the first peak. [That is a matter of the links](each-body-crosses-once.md).

The leader's own commit took 114 ms at full size, against a round trip of 95. In virtual time it now loses nothing to bodies. On real processes its histogram gave 107 to 118, but that is one bucket, so we do not know that it changed.

## Seals

A seal was proposed 250 ms after the last was replayed, which made 371 ms at a distance. It is now proposed 250 ms after the last was proposed. Whatever that one took beyond the usual is added, so a stall does not bring two seals close together.
The window of 64 roots is thus 16 s again, where distance had made it 24.

| Option for the certificate | At the leader; in Hong Kong, from the proposal, reasoned |
| --- | --- |
| As before: notice, signature, certificate | 190; 288 ms |
| **Those whose signatures come first count the seal's entry themselves** | 95; 193 |
| Everyone does, and signs to everyone | 95; 153. It is 14,000 messages a second, and gains under 20 ms outside Hong Kong |

In the real runs, Frankfurt's validators had a certificate 16 to 21 ms after their seal, where it had been 117 to 122. From a seal's date until a wallet had read it, the median fell by 47 to 197 ms outside Frankfurt.
That date is the majority's clock as last heard, so it is about 50 ms before the proposal, and the phase `certificate` looks that much longer than it is.

**A wrong guess:** that quicker seals cost nothing. The log is kept for twelve seals, so a split of 6 s began to need fetched seals, and a test of healing failed. The log is now kept for longer by the round trip.
The changed timing also left a follower waiting for a body that its network never brought, on a ledger too idle to drop the entry. After 5 s it now fetches the seal.

## Timeouts (NET-3)

A pre-vote had to be answered within 350 ms, so nobody was elected at a round trip of 650. Every timeout now grows by a multiple of the measured round trip to a majority. Doubling it after each failed election would also have worked, but would not have told a leader how long to wait for its quorum, or a Confirm for its answer.

The short timeout for a punctual leader grows too. It exists because an election is quicker than waiting, which is not so when the election takes two long round trips. After Frankfurt vanishes with the leader, the longest wait in virtual time is 1.1 s.
`FarValidators.ElectALeaderOverASatellite` has lost its mark.
