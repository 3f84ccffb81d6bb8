# Pacing by the links (LINK-1)

## The problem

The validators paced wallets by their verifiers alone, so [a peak beyond the links](bugs/LINK-1-a-peak-beyond-the-links.md) stopped the ledger. The door needs a sign of full links that an election, a slow disk, a longer route or one liar does not give.

## The sign

| Option | Why not, or why |
| --- | --- |
| The records' latency alone. Not built | A slow disk would close the window to one record in several seconds |
| The kernel's count of unacknowledged bytes. Not built | It sees only the sender's own connections, and the simulator has no kernel |
| **Queues in the pings, and late records, both at once** | It needs no new message, so it works beside 0.7. A minority cannot make records late |

## The steps

Each row is one run of real processes on a busy machine, and has the changes above it. Seven validators are on links of 1.5 Mbit/s, with 96 requests a second. Figures are transactions a second, later in the peak.

| Change | Three relays, queue of 300 ms | Six relays, queue of 40 or 80 ms |
| --- | --- | --- |
| 0.7 | 0 | Not run |
| A window at the door | 10 to 20, no election | 12 to 19 |
| Fetches and reminders wait for the queues | 53 to 65 | 20 to 28 |
| Relays keep slow connections | Not run | 24 to 40 |
| Wallets keep their records at home, and the window shrinks hard | 24 to 29, on links 60% full | 25 to 37 |
| It shrinks gently | 60 to 68 | 38 to 47, and the far region falls behind for good |
| No spilling into more connections on a full link | Not run | 68 to 78, until the far region falls behind |
| Relays and wallets read the feed at home | 68 to 79 | 51 to 64, and all keep up |

With three validators of 0.7 among the seven, it was 62 to 81.

## Wrong guesses

- We took the validators' own traffic for the whole cause. But once a region was a few seals late, its relays and wallets read the feed abroad, which kept its link full long after the peak.
- We took any lasting rise of a round trip for a queue. A route that had become longer then held up the move of the lead and the change of couriers. Pings that take equally long now count as distance.
- We took two late pings of four for more than a lost packet could cause. See [LINK-6](bugs/LINK-6-loss-passed-for-full-links.md).

## What is left

- With nine validators, 40 firms and links of 4 Mbit/s, all 500 requests a second were answered, but the links were only 55 to 65% full, and the usual wait was 1.3 s. The machine had twice as much work as cores. We have not found out whether the pace or that held it back.
- On links of 3 Mbit/s, 250 requests a second were all answered within about a second. But the rate sank from 201 transactions a second to 109, on links 60% full, as wallets made fuller ones.
- A queue that pings cannot see gives no sign: one shorter than 40 ms, or one that stands still to within 3 ms.
- The first two seconds or so of a peak are taken whole, and wallets' thin transactions from then must drain before fuller ones follow.
- A region outside the majority that is too narrow for the peak falls behind until the peak ends.
