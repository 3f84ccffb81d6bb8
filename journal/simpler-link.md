# Taking out what tuning left in the wallet's link

**Decision:** one adaptive limit, one retry budget and three ranks of validator. Our own HTTP client
stays.

## The problem

[The link](failover-and-hedging.md) had grown nine throttles and eight ranks, each added for one bad
run. Nobody could say which still mattered, now that a wallet sends about one transaction for each
core a second.

## Each removal

We switched off one thing at a time in the old link, and ran its tests, `wallet_bench hedging` (calm,
dead and slow validators, elections) and `wallet_bench overload`. All are models in virtual time, with
one seed.

| Switched off | What it cost | Now |
| --- | --- | --- |
| The limit on proofs in hand | Under overload the p99 went from 4.3 to 28 s, with 24 envelopes a call | Kept, as the one limit |
| The retry budget | 23,888 extra envelopes in an outage of 10 s, against under 72 | Kept, as the one budget |
| The window on records out | Only callers that ignore the limit suffer: 732 answers of 2,000 | Gone |
| The cap on records out in an outage | 563 envelopes for 500 calls, against under 200. A paced wallet has few | Gone |
| The separate budget for hedges | Nothing | Gone |
| Free retries after `busy` | Nothing | Gone |
| One probing call in a stall | 60 hedges, against at most 8 | The oldest call probes, with no timer of its own |
| No hedges under overload | Nothing | Kept as one condition, since the model does not charge a hedge as a real cluster does |
| The rank of fresh validators | After a lost site the p99.9 was 1.3 s, against under 0.35 | An order within the quick rank |
| The ranks for loaded and resting validators | Nothing | Merged into the other two |
| The cap on one validator's share | The longest wait after a lost site was 2.16 s, which other seeds also give | Gone |
| Avoiding slow validators | With 10 slow by 500 ms, a p99 of 524 ms against 24 | Kept |
| Further Confirms in search of a quick validator | 124 ms against 24 | Kept |
| Counting a lost relay's neighbours as failed | The longest wait was 3.5 s, against under 2 | Kept |

The detector of overload by a majority of copies went with the window. The link fell from 1,418 lines
to 1,285, and from 60 constants to 55. Most that are left time hedges and pings, and we did not try
those one by one. `wallet_bench hedging` gives the same waits as before in every case.

## The limit

`wallet_bench overload` now has paced wallets of 8 cores, at a twenty-eighth of 100,000 requests a
second. They could send 850 transactions a second. These are p99 waits from entry, in seconds.

| Design | Ceiling 600 | Ceiling 300 | 300, with a queue of 3 s |
| --- | --- | --- | --- |
| The old link | 4.3 | 7.9 | 9.0 |
| Cut by 40% at most twice a second, and grow with time | 4.2 | 16.2 | 14.3 |
| Cut at every `busy`, weighed by fullness, and grow with answers | 7.4 | 8.4 | 18.1 |
| One cut for each call, and none for copies that were out at the last cut | 2.4 | 3.9 | 7.1 |
| The same, but never far below the rate of answers (kept) | 2.4 | 4.1 | 7.6 |

Equal cuts starve the busiest wallets, whose transactions are full already. So a cut shrinks with the
number of requests in the transaction. No design reached 2 s in this model.

Without that floor, a wallet offered three times what the cluster takes got only 997 requests of 1,200
through in the time allowed. We guessed that the limit opened too suddenly, and mending that made it
794. A trace showed the cause: proofs that began before a cut met strain for another second, and each
cut again, down to 1. The test of twice the load passes with little to spare, and failed with a fifth
less growth for each answer.

With real processes at 2,000 requests a second, three runs each, the p99 was 1.144, 1.145 and 1.144 s
with the old link, and 1.143, 1.144 and 1.157 s with the new, the last while the host was busy. That
was before the floor was added, which acts only under overload.

## libcurl

Commit 1338157 has a program that carries calls of a transaction's size over HTTP/2 with either client, with libcurl 7.88's handles
used again. Three runs each on a busy machine, in microseconds of the client's thread for each call:

| Members, and calls open for each | Ours | libcurl | Heap for each member, ours and libcurl's |
| --- | --- | --- | --- |
| 1, 1 | 17 to 21 | 31 to 37 | 194 and 234 KiB |
| 1, 8 | 5 to 6 | 26 to 28 | 326 and about 900 KiB |
| 200, 1 | 38 to 53 | 133 to 154 | 132 and about 180 KiB |

Either is cheap enough for one wallet, but a benchmark's driver plays thousands. libcurl would replace
about 600 lines, less an adapter to our loop. The TLS channel and both wire formats would stay, since
the servers use them. So we kept ours.
