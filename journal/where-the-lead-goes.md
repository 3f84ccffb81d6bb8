# Where the lead goes

## The problem

The lead stayed wherever it was elected. Under a leader in Hong Kong, Frankfurt's median was 2.07 s in place of 1.42. [Trials](slow-leader.md) move it only to a rival that is three times as quick, and Hong Kong is twice as slow.

## What to compare

| Option | Why, or why not |
| --- | --- |
| Trials with a lower bar, as in a prototype | They compare the leader's own round trip to a majority. That is 95 ms in Virginia as in Frankfurt, but Singapore waits 81 ms longer under Virginia |
| The waits that origins see | They depend on where the load is, which moves, and say nothing of a leader that has not been tried |
| **Every origin's detour under every leader, from all the round trips** | Chosen. It needs each validator's row, which comes with each answer to a ping and costs 0.25 kB between regions for each transaction, pings included |

These are the detours over each origin's floor in `bench/regions.json`, worked out for [commits in two crossings](commits-in-two-crossings.md).

| Leader | The worst | The mean over 60 |
| --- | --- | --- |
| Frankfurt | 64 ms | 7 |
| Virginia | 81 | 32 |
| Dubai | 104 | |
| Singapore, Hong Kong | About 150 | |

The worst alone separates Frankfurt from Virginia by only 17 ms, which noise could hide. So a move must lower the sum of the worst and the mean clearly, and among such places the least worst wins. Since each move lowers that sum, fixed distances cannot make a cycle.

## What keeps it from flapping

- A distance is the least of eight round trips, and a place must win four looks a second apart.
- After four terms in ten minutes, each more doubles the looks, up to 128.
- The heir must be 30 ms away, since a busy leader seems a little far from its own neighbours.
- **That was not enough.** In the fault harness, on a machine with a load of 250, the lead moved four times in the 32 s around Frankfurt's loss and return, the last time inside Frankfurt. We infer that whoever led had queues even in its least round trip. So both bars now rise by four times the jitter beyond 3 ms. In a story with such queues, that took six elections in a minute to none.

A leader that has just been appointed could be kept for a while whatever it finds, as trials do. We left that out, because a first move made on a table that was still changing would then stand for too long.

## What it does

| Case | Result |
| --- | --- |
| 15 validators in virtual time, from each other region | One of Frankfurt's leads within 10 s, and stays |
| Real processes, from Hong Kong | It had moved before the wallets were ready, in both runs |
| Frankfurt's round trips to Asia and Dubai double and lose 0.5%, among 60 in virtual time | One election, for Virginia, after 5.5 s. Waits reached 1.3 s around it |
| The same among 15 real ones | Virginia led after 6.6 s |
| Frankfurt is lost and returns, in virtual time | The lead stays away while Frankfurt cannot fetch seals, and no wait is over 280 ms meanwhile. It returns afterwards |

At first a validator repeated one doubtful ping in each tick, and 60 took over 20 s to see that distances had grown. With six it takes about 4 s.

An appointed successor now outranks other candidates. Far followers miss the old leader before they hear of the new one, and would otherwise win by their turn.

## A liar

A pair's distance is the longer of what its two ends report, so a liar can only seem farther. From ten validators on, the single worst detour is left out. At one site it can move nothing, since only the liar itself would seem far enough away.

Across regions, a validator that falls silent or claims to be far can change the best place, just as a true fault would. The liar's simulator required that no follower end a sound leader's term, and 6 of 601 seeds with regions broke that, all among seven validators. We traced one, in which the leader handed over.
That check now accepts a term that its sound leader ended by handing over, but only to a place that is better by the true distances, with the liar or without it. It held for 500 seeds on 5 to 9 validators. No trick of the liar aims at distances yet. The doubling bounds how often a liar can cause one.
