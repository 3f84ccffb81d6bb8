# A host that is short of cores

## The problem

On a busy machine [a host's p99 was 46 s](hosted-wallets.md#even-traffic-traced), and it made 24,608 proofs again. Among many machines, one whose machine lost half its cores had waits of 42 s.
`bench/starved-host` repeats that. It offers 4,000 members 800 requests a second, which takes about two cores, and holds the host to one core from the 10th second to the 40th.
The host's rate fell from 667 transactions a second to 218, and it had not recovered 30 s after it got its cores back.

## The causes

Being slow made more work, and nothing held new work back.

| Cause | Change |
| --- | --- |
| A reply that waited for the wallet's own loop looked like a slow server. Copies, pings and shorter ranges followed, and each call took 2.4 envelopes | A loop knows how late its timers run. No server is late until four such turns have passed too |
| Each wallet paces itself, but thousands each start one proof. Every step then queued, until the roots were stale | The host limits the transactions in the making, by how long they wait for its threads and disk. Requests wait before their proofs, and share them |
| A quiet wallet had heard no validator, so it did not know that the host was behind | Wallets that share routes share the newest seal. One that is half a window behind reads before it proves |
| A request that waited over a second was synced twice | It waits for its transaction's sync |
| A late loop made proofs look slow, so a wallet gave up provers | A proof's time ends on its own thread |
| The benchmark's delay provers ran at low priority | They no longer do, since they stand for cores elsewhere |

The limit is never below 64, so it binds only a host with more provers than that, as the benchmark's has. A smaller host is held back by its provers, which run at low priority.

Longer fixed delays before a copy were dropped on paper, since every failover would pay for them. So was a fixed limit, which would hold back a sound host or suit only one machine.

## Figures

These are single runs on a 32-core machine under a load of 50 to 130, so the one core was shared too. Each pair ran side by side, and every answer was right.

| | Hosted p99 | Transactions a second from 20 to 30 s | p99 from 40 to 50 s | From 60 to 70 s | Proofs again | Envelopes for a call |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 47.1 s | 218 | 33.4 s | 12.9 s | 5,423 | 2.38 |
| **After** | 6.4 s | 584 | 1.25 s | 1.26 s | 0 | 1.01 |

Three changes were then turned off, one at a time. The last three runs shared a load of up to 240, which starved their validators too, so none of them recovered.

| | Hosted p99 | Longest wait | Proofs again | Envelopes for a call |
| --- | --- | --- | --- | --- |
| With all | 6.3 s | 8.6 s | 0 | 1.01 |
| Beside it, with the delay provers at low priority | 5.8 s | 7.7 s | 0 | 1.01 |
| With all | 13.5 s | 19.5 s | 0 | 1.08 |
| Beside it, without the loop's lag | 14.0 s | 18.4 s | 0 | 1.13 |
| Beside it, without the limit | 20.8 s | 42.9 s | 50 | 1.20 |

So the provers' priority gained nothing here, and the limit does the most. With the limit, the lag saves a host only some copies. The other three changes were not measured alone.

The first change serves lone wallets too. A driver of 500 light wallets at 500 requests a second needs about 1.9 cores. Held to one, its p99 went from 36 s to 19 s, and its proofs made again from 2,422 to 960.
Neither recovered in that pair, probably because the whole machine was full. In a second run the new one had a p99 of 12 s, 404 proofs again, and 1.23 s from ten seconds after its cores came back.
Those wallets suffer more than a host's, since each must read every seal however little it sends. We did not trace their remaining proofs.

## Wrong guesses

- We blamed `mail.db`, which shares the wallets' disk threads. The collapse went with no change to that.
- The limit first fell to one and a half times what was in the making. In the model of a disk at half the needed speed, a transaction then took 4.2 s. It now falls to one and a quarter.
