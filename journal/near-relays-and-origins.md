# Finding near relays and near validators

## The problem

At full size, 64 to 91% of the requests outside Frankfurt had an origin abroad, and up to 14% of a region's went to a third region, which cost 200 to 350 ms ([the table](where-the-time-goes.md)).

- A wallet chose validators by the waits that it had seen in the last ten seconds. A quiet one sees a single validator for each request, drawn from all 60, and then took that one for the quickest.
- It began with three relays drawn at random, and tried one more after 0.25 s, 0.5 s, 1 s and so on. With two near relays among 14, that can take many minutes.
- It never measured a relay that serves only the feed.

## The options

| Option | Why not, or why |
| --- | --- |
| A region in `wallet.toml` | Parts must need no map, and 30,000 firms would each have to keep it right |
| Remember each validator's distance for longer | A firm with one request an hour needs days to meet 60 validators |
| Ping every relay at the start | A TLS handshake costs a relay as much as twenty calls. In a rush of starts near relays look far, so every wallet would join every relay, and make the rush worse |
| **Time a bare TCP connection to every relay** | Chosen. The kernels answer and time it, so load at either end does not look like distance. It only says which relays to ping, since a balancer may stand nearer than its relay |
| **The relay says how far each validator is** | Chosen. It already probes them all. One character for each goes on its replies, and nothing at all where they are equally near, so one site behaves as before |
| That word also leaves out validators that are lost or not ready | After an outage the first to be probed would get all of a relay's calls. A lost one fails at once anyway |

The word gives a relay no new power. It could already steer a wallet to a validator by delaying its calls to the others by 30 ms.

A Confirm goes to one of the nearest four or more, and not of the nearest alone. A wallet believes a pace or a newest seal only from two validators, and a region's only validator must not be able to give all its wallets an old position.

## What it gains by itself: a loss

b7d8ffde and 866a4d92 alternated on 32 quiet cores. There were 15 validators in five regions and 1,540 parties at 1,000 requests a second for 25 s, with a peak of 5 s in each region. These are all the runs, and every answer was right.

| Seed | Build | Median, p99 (s) | Origins abroad: Frankfurt, Singapore, Hong Kong, Dubai, Virginia (%) | Envelopes for each call | Cores of validators, relays | kB between regions to relays, for each transaction |
| --- | --- | --- | --- | --- | --- | --- |
| 820 | Before | 1.32, 1.86 | 12, 75, 82, 98, 70 | 1.29 | 7.3, 1.65 | 27 |
| | After | **1.43, 2.47** | 0, 1, 14, 49, 11 | 1.15 | 6.1, 1.33 | 13 |
| 821 | Before | 1.31, 1.75 | 9, 74, 84, 95, 65 | 1.30 | 7.4, 1.68 | 26 |
| | After | **1.40, 2.39** | 0, 28, 5, 6, 18 | 1.15 | 6.6, 1.53 | 13 |
| 822 | Before | 1.32, 1.81 | 12, 86, 91, 96, 68 | 1.31 | 7.6, 1.80 | 30 |
| | After | **1.43, 2.26** | 0, 0, 6, 17, 77 | 1.12 | 6.2, 1.31 | 7 |

We expected no change in the median, since a commit then still crossed between regions four times from either origin. It rose by 100 ms. At its region's peak, an origin far from the leader held a record for 370 to 450 ms at the median and up to 890 at the 90%, against 280 to 360 on a quiet ledger. Wallets that sent their transactions to Frankfurt had hidden that. So this change pays only together with those to the commit and to the way that bodies travel.

## A wrong turn

After three tries in vain, a call first went to any validator at all, which took up to 736 ms on virtual time. It then passed over all that were no farther than those three. But a call's fourth copy also changes its relay, and from there the three were far, so it passed over the good near ones too. Now it passes over only those at the same distance as three that have failed it.

## Staying at home

Among 15 validators, 2 to 15% of a region's requests still had an origin abroad, which adds up to 95 ms. After a stall of the disks it was 45% for two seconds. Three rules that were right at one site sent them there.

| The rule | Why it is wrong across regions | Now |
| --- | --- | --- |
| A validator that was slow in its last answer counts as slow for ten seconds | The commit is everybody's, but the wallet had heard only those at home during the stall. So any unknown validator abroad looked better | It leaves home only if the quickest answers of two spells, two seconds apart, were both slow |
| One that refused a record which another then took is passed over for ten seconds | An election or a burst makes all at home refuse | It leaves only if that happens again two seconds later |
| One that has not answered lately gets one copy at a time | With two at home, a quiet wallet's third record went abroad | It still comes after the others at home, but before any abroad |

Within a region the choice is as it was. Each rule has a test in `far_regions_test.cpp` that failed before. In two runs of `world` at 2,000 requests a second, the share abroad was then 0.0% in four regions, and 0.1 and 1.2% in Hong Kong. Those did not alternate with the earlier code.

An origin also refused records once it held 256, which at a commit of 300 ms is a stream of 850 a second with no queue at all. That limit, and the span over which an origin counts what it has settled, now grow by two round trips to a majority.

## A validator with no neighbour

Home is not always the quickest. A region's only validator has each record co-signed abroad and then committed, which is two round trips where a validator in the next region needs one. In a world with one validator on an island 620 ms away, 16% of the island's requests still used it, since each wallet had to find that out again every ten seconds.

A relay cannot work this out, since it cannot tell whether two far validators are neighbours. So each validator tells relays the time that its records spend abroad, and they count that as distance. The island's p99 went from 2.33 to 1.83 s against a floor of 1.62, in one run each at 60 requests a second.

With one validator in each of three regions, a request still takes three round trips: to the co-signer, to a majority, and for the cross-check. Sharing acknowledgements with a far checker would save a half or a whole one, and was not built.

## When Asia and Dubai are split from the rest

The case `world-split` with `--wallets-reach-both` had never been run. At 400 requests a second, the calls that met the split took up to 6.2 s.
Validators take about two seconds to know that they are cut off, and their relays then waited 1.5 s more for an election. A relay that reaches no majority and no ready validator now says so at once. Those calls then took up to 5.1 s, in one run on a busy machine.

From the relays' word, a wallet needs up to 2.5 s in virtual time to find the other side, since it tries the nearest relays first and each takes a handshake (`Split.AWalletThatReachesBothSides…`). It is home within 12 s of the end.
Some requests still waited up to 14 s, nearly all of it for a core and for notes. A trace showed that wallets' streams of seals had moved by then. We infer that these are light wallets: a slot goes to a validator that is drawn from all, so that it shows nothing, and nearly half of them were cut off.

## A host's Confirms

Every transaction asks for a Confirm, which costs about as much as the transaction's own call. A host's wallets on one thread now share one, which leaves at most every 50 ms. A wallet can join only before its first copy is sent, so the answer is still confirmed after it asked.

We did not give the host a client of its own for this. One wallet's call carries the others', and each treats the reply as its own, so each still hears the pace and learns which validators are quick. If the carrier is closed or slow, each sends its own. A wallet that is opening shares nothing, since its first request waits for that answer.

On virtual time, 1,000 Confirms in two seconds take 45 envelopes at most (`SharedConfirms`).

**Sending a transaction's path unasked is not built.** The path exists only once the seal has closed, so the validator and the relay would both have to send one reply in two parts, which neither HTTP server can. The speed study bounds the gain at about 50 µs of a relay's 308 for each transaction, and no wait depends on it.
