# Wallets pace themselves by the ledger's rate

## The problem

At 100,000 requests a second on 64 cores, the p99 from a cold start was 4.5 to 5.7 s, against a target of 2.
Wallets [widened their gap](note-choice.md#on-sixty-machines) only by the queue that their own commits met.

`wallet_bench overload` now has the real pacer and link, banks whose grants each need a transaction, and a cold
start, at a twentieth of the size. Unless it says otherwise, a figure is its p99 in seconds, for a ledger that
takes 22,000 and one that takes 18,000 transactions a second. It has no notes and no cold machines.

## What was wrong

1. **The rate swung**, with a period of 7 s. Validators answer `busy` once 60 ms of proofs wait, so wallets saw
   no queue until the ledger was full. Proofs already running then overloaded it for another second, and every
   wallet cut too far. A run on 60 machines swung in the same way, between 10,900 and 15,400 a second.
2. **The link cut the banks hardest.** A grant's transaction has one request, so it counted as the emptiest,
   though a bank gains nothing by waiting. The first cut also went by a rate that lags, at a third of the true one.
3. **A bank could not use more than 29 cores.** Its change comes back in one seal, so it then had more than 24 free
   notes, and merged them. At 100 grants a second on a ledger that is never full, `planning_bench` gave grants a
   p99 of 63 s. A wallet now keeps a note for each core that it has work for, which gives 6.4. The rest is the
   four rounds in which eight notes become 130.

## Options

| Design | 22,000 | 18,000 |
| --- | --- | --- |
| The queue alone | 23.6 | 30.2 |
| With a slow start | 19.5 | 24.8 |
| And `busy` counts as a queue | 11.3 | 16.8 |
| And the queue is remembered for 15 s, and `busy` cuts the limit only after 750 ms | 3.2 | 7.9 |
| A slow start, and a gap that follows the rate in the seals | 4.6 | 5.8 |
| The same with a slower start | 2.4 | 3.8 |
| And the first cut counts the running proofs, and a full transaction counts as 64 requests | 1.4 | 2.3 |
| **The same, but it counts as 32** (`e8da216`) | 1.4 | 3.4 |

The others were a few lines each, and were not committed. With 64, a ledger that is offered a tenth too much in
full transactions had a commit p99 of 4.2 s, against 2.2 with 32 and 1.3 before. On 60 machines one commit then took
18 s, which is longer than a root lasts.

The rate in the seals is public, and acts before any queue forms. Its two constants assume a ledger that takes
about 20,000 a second. A smaller one relies on the queue, and gains little: at 12,000 the p99 is 25, against 36.

We had thought that a slow start must cost the 64-core target of 1.1 s. The first designs did, with 1.11 to 1.21 in
`planning_bench`, because they also held back wallets in steady traffic. With four transactions allowed for each
prompt commit it is 1.070, against 1.069. It does cost a little where many parties wake at once: 1.26 in place of 1.22
when each ten seconds' requests come in one, and 1.17 in place of 1.14 when dormant parties turn busy.

## On 60 machines

Banks had 256 cores, since each sends 100 grants a second. Both runs lasted 30 s, and every answer was right.

| Version | p99 in each 5 s | Whole run |
| --- | --- | --- |
| A slow start and the banks' notes | 18.5; 14.6; 10.4; 6.0; 3.1; 3.5 | 11.4 |
| All of the above, with a full transaction counting as 64 | 13.0; 8.6; 3.8; 1.54; 1.50; 1.62 | 7.2 |

The ledger now holds a steady 13,000 to 13,800 transactions a second, and after 15 s the p99 is under 2. The cold
start still misses, and by more than the 4.5 and 5.7 of the earlier runs on other machines. In the first 5 s the
median commit took 0.6 s at only 11,000 a second, as it does with [one request in each
transaction](twenty-thousand-again.md). That cut the limits of the banks and the busiest exporters, which took
up to 23 s to work off their backlogs. The model recovers sooner, and we have not found why.
