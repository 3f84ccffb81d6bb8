# Getting a call answered when validators fail, without feeding overload

## The problem

A call is sealed to one validator, so a relay cannot pass it to another: the wallet must choose, and
choose again. With 29 of 60 dead, a blind choice misses half the time, and the target is 100 ms at
the 99th percentile. Most wallets send a request a minute or less, so whatever they learned last
time is stale. And whatever sends again on silence adds load when the cause is load.

## Options

`wallet_bench hedging` runs the real client on a modelled network in virtual time, where a healthy
commit takes 24 ms and handshakes cost nothing. Figures are the p99 of 2,000 submissions, for a
wallet that sends one a minute, with envelopes for each call in brackets.

| | Again after 1 s (1799ac6) | Fixed 40 ms (f600504) | Adaptive, no Confirm | Adaptive (f391e18) |
| --- | --- | --- | --- | --- |
| One paused | 24 ms | 24 ms | 64 ms | 24 ms |
| 29 silent | 3,024 ms | 24 ms | 2,544 ms | 24 ms (1.47) |
| A site and its relay silent | 4,024 ms | 24 ms | 3,544 ms | 24 ms (1.50) |
| 10 slow by 500 ms | 524 ms | 24 ms | 184 ms | 24 ms (1.10) |
| All slow by 300 ms | (1.0) | (4.0) | (3.0) | (3.0, the extra all Confirms) |
| The same, 20 requests a second | (1.0) | (3.0) | | (1.0) |

What does the work is the Confirm, not the hedge. The proof's second is free time in which to find a
validator that answers, with calls that cost no verifying. Hedging the record alone cannot reach the
target: it takes seven blind copies to beat a half chance 99 times in 100.

A shared list of live validators, published by the relay, was considered and not built. It would be
blind to slow ones, and would let the relay steer a member to a validator of its choice.

## What failed

- **A hedge went to the other slow validator.** A quiet wallet whose Confirm met two slow ones
  trusted both, and its p99 was 124 ms. A hedge now skips any that is known to be as slow as the wait
  so far.
- **Backoff for each call was not enough.** I had reasoned that growing delays bound the load. On 60
  machines with 20,000 a second offered, 17,233 calls became 1,845,121 envelopes and almost nothing
  committed. The relays were drowning in handshakes, which no call could see as `busy`, and every
  call kept its own timer. HTTP/2 removed the handshakes, and dfb13dc added a window for each wallet
  and budgets that answers earn.
- **The first window did little.** In a test with twice the load that a queue can take, halving the
  window from 128 delivered 462 of a possible 2,000 answers, because only about 20 were out. Halving
  what is out gave 1,639. The rest of the waste was copies sent again after 1 s while the first was
  still queued; judging that by the latest latency passed the test's 1,700.
- **Sealing filled the busiest wallet's loop** at 2,200 transactions a second, with two X25519
  operations for each copy. With more than eight records out, it now runs on the workers.
- **The benchmark's count of envelopes misled.** Two runs of different lengths each had about 68,000
  more envelopes than calls. The count included the Confirms that 3,040 wallets repeat while they all
  connect at once, before the start, so it now counts from the start.

## Kept on purpose

Confirms are about 0.6 for each transaction at the peak, and a wallet that has just had an answer
does not need one. But a refusal must have one, so skipping the others would show the relay which
requests were refused. They are only limited to two a second.

The least hedge time rose from 40 to 50 ms when a real cluster's healthy p99 was 44 ms. In the model
that moves "10 slow by 100 ms" from 64 to 74 ms.
