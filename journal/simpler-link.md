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

## Equal shares

The test of twice the load had gained a second, and had no pacer. With the pacer and its first limit of 20 s, it failed on
15 of 100 seeds, always in draining the backlog, which can take 21 s and may take 25. A trace showed why. Limits grew and
were cut by shares, which keeps their ratios, so wallets that chance had left with 10 and 23 kept them. The lucky ones
finished first, and the ledger idled while the others climbed back.

The first two columns are over 30 seeds. The p99 waits, in seconds, are from `wallet_bench overload` with shared transactions.

| Design | Fewest answers in 20 s, of 1,900 | Longest drain, s | p99 at a ceiling of 900 | At 600 |
| --- | --- | --- | --- | --- |
| Release 0.2 | 1,770 | over 25 | 3.4 | 24.8 |
| Grow by 4 a second, and not by a share | 1,788 | 24.0 | 7.2 | 29.4 |
| Grow by a tenth and by up to 3 a second | 1,789 | 24.0 | 4.9 | 27.3 |
| Never cut below the rate of answers, in place of 70% of it | 1,817 | over 25 | 3.0 | 18.4 |
| Cut from the rate plus twice its root, in place of 1.2 times the rate plus 2 | 1,845 | 22.7 | 3.9 | 23.8 |
| **Both of the last two** | 1,846 | 22.3 | 3.7 | 20.0 |

We had guessed that additive growth was the cure, as in TCP. It evens the shares, but banks then take too long to regain
limits of hundreds. The root evens them at each cut, and with the simpler floor it leaves two constants fewer.

## Forgetting the quickest wait

The quickest commit and the quickest Confirm stand for distance, and both were kept for ever. So after validators moved to
three sites, a wallet took every commit for a queue. Each is now the least of the last 30 to 60 s. The price is that a
queue which no commit escapes for that long passes for distance, and only the limit then holds the wallet back.

Switching off the sign of a queue altogether changed no p99 of `wallet_bench overload` by more than 2%. We kept it, since that
model queues only for proofs, and validators bound that queue themselves.
